# A broker's crash discarded a pending repair

- **Found by** an independent test of the operator's tools (a model).
- **How it showed.** A stopped job with a pending `set-position` was resumed just after one of three brokers was killed. The repair became `REFUSED`, and the job published the records that it was to skip.
- **Cause.** `PositionRepairs` turned every `IOException` of `fetchOffsetRange` into a refusal.
- **Fix.** The exception fails the attempt, and the repair stays pending.
- **Test.** `PositionRepairTest.keepsARepairPendingWhileOffsetsAreUnavailable`.
- **Cost.** The job restarts until the offsets are available, so `job resume` can exit with that error. A repair of a removed file stays pending until the file exists.
