# An inserted function's timers emitted behind a stored watermark

- **Found by** an independent test of the core (a model). The first case was a regression of [an earlier fix](timer-version-stale.md).
- **Symptom.** An update inserted a function with timers before a join's versions. A record within the lateness then failed each attempt, and the rollback was refused. An overdue timer before a running window failed the job too.
- **Cause.** A new function started without an output time, although its consumers had stored their watermarks. The results of a new window or interval join lag behind a stored version time in the same way.
- **Fix.** A new function takes its output time, timestamp floor and version time from its consumers' snapshots. A timer's version that would precede that time takes effect 1 ms after it. A new window or interval join before the versions is refused if a source with a lateness has passed none before: the join has emitted results without its versions.
- **Test.** `DerivedVersionsTest.insertsAFunctionWithTimersBeforeTheVersionsOfARunningJoin`, and the three tests after it.
- **Cost.** The new function's workers read its consumers' checkpoint objects at the update. The refusal also covers a window behind a function with timers, where it may be unnecessary.
