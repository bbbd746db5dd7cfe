# Some time jumps are misjudged

**Found by** an independent test of the changes to event time (a model).

**Symptom.** After an outage of an hour, one version and then one record from before the outage arrived. The version took effect an hour early, and a record in its place got the version from before the outage.
Conversely, a misdated batch above 4 MiB whose date is in the past reached a keyed sink behind a version function after its successors.

**Cause.** The first log also results from one record that is dated an hour ahead, and a refuted record got the log time. The second starts like a correct batch after a pause, and a source emitted what exceeded 4 MiB before the decision.

**Fix.** A refuted record keeps its own time unless that is ahead of the wall clock. A source spills a large run, and emits it after the decision, one record at a time (`SpilledHeldRecords`).
A version function with `inSourceOrder()` directly behind its source still got the log time. Its sorter restores each key's offset order, so the record now keeps its time there too.

**Other attempts.** Emitting every large batch at the log time kept the order, and gave correct input wrong versions.
The first fix took a lead above 30 days for a wrong date, which gave wrong versions after a longer outage.

**Test.** `HeldVersionsTest.keepsTheTimeOfAVersionBetweenAnOutageAndALateRecord`, `joinsARecordBetweenAnOutageAndALateRecordAtItsOwnTime` and `keepsTheOrderOfALargeMisdatedBatchInABacklog`; `SpilledJumpTest`; the route `ORDERED_REDUCE` of `MisdatedVersionTest`.

**Cost.** A record in a backlog that is dated ahead, but in the past, waits in the join until the versions reach its date or until a `reset-time`, and so does the ordered output behind it. With a wrong year, that is a year of input.
A replay joins it at its own time, where the live run used the log time. A large batch after a pause waits for its confirmation like a small one. Source snapshots have a new section, `time-jump-spills`.

**Open.** Let the log be `…, t, T, t`, with `T` in the past and far beyond the lateness. Either `T` is correct and the last record late, or `T` is misdated and the last record correct.
Any finite continuation fits both: further records near `t` can be a gateway's delayed buffer, and further records near `T` the same wrong clock.

- If a version function also feeds a keyed sink, it must take `T` before the last record for the sink's order, and in log time order for the versions. So either `T` gets the log time `t`, which is wrong in the first case,
  or the last record is late, which is wrong in the second. No output suits both, and waiting brings no evidence. `T` gets the log time, which loses no record.
  Stopping would let every misdated record in a backlog stop the job. `withoutJumpConfirmation()` selects the other result, and a function of its own for the join avoids the conflict.
- The input of a version function behind [two shuffles](misdated-version-overrides-successors.md) gets the log time too, since its sorter needs each partition's records in offset order to find the overtaken ones.

`HeldVersionsTest.keepsTheTimeOfALoggedVersionBetweenAnOutageAndALateRecord` is expected to fail. An attempt let `T` keep its time in these sources too.
That test passed, but the keyed sink got a misdated batch after its successor, and `keepsTheOrderOfALargeMisdatedBatchInABacklog` failed.

**Different keys.** A sink that restores the offset order behind the function cannot resolve this either. Let partition 0 have `a1` at `T` and `b1` at `t`, and partition 1 `b2` at `t+1` and `a2` at `t+2`, with the function keys `a` and `b` and one sink key.
The offsets put `a1` before `b1`, and `b2` before `a2`. If `a1` keeps its time, the function emits `b1` before `b2`, and `a2` before `a1`. The sink must keep all four orders, and they form a cycle.
The planner cannot exclude this input, since it cannot compare key selectors and a topic can gain partitions. `HeldVersionsTest.keepsOffsetAndEmissionOrderOfTwoKeysInTwoPartitions` has it.

Two further attempts ran the function at `t`, and let only its version take effect at `T`. Both passed the expected failure, but let a misdated record change the versions of correct ones:

| the key's later results before `T` | failed seeds of `VersionRoutePropertyTest` |
| --- | --- |
| take effect at `T`, since they include that record | 47 of 90 |
| take effect at their own time, and again at `T` | 6 of 90 |

One design has had no attempt: the function keeps that version in its state, and sends it at `T` or before the key's next result. It would be exact if the key has no record between `t` and `T`.
It needs stored versions that survive a rescale, a type change and a `reset-time`.

**Closed** by [own time or reject](../own-time-or-reject.md): `T` is a `FUTURE` reject, and never gets the time `t`.
