# Stopped clocks make correct records rejects before a temporal join

**Found by** independent testing of [the single threshold](../one-jump-threshold.md), and of its first correction.

**Symptom.** Of four meters that report each quarter-hour, one's clock stopped. 738 of the others' 900 readings were `FUTURE` rejects. Release 0.4.0 joined them.

**Cause.** Four jumps never followed each other. A held run must be decided at 1,000 entries, at a later confirmation or at the end of the input, and that rejected the jumps beyond four reporting intervals.

**First attempt.** That decision kept the larger group. One stopped clock of two then lost 995 of 1,200 readings in 2 of 8 partitions, and [misdated records won the vote](misdated-records-outvote-correct-ones.md) too.

**Fix.** [Both groups keep their own times, and the log time waits](../stopped-or-fast-clock.md). Before a sorted operator, the job fails and names `withMaxJump`.

**Test.** In `JumpThresholdPropertyTest`, `rejectsNoCorrectRecordBesideStoppedClocks` and the three tests after it.

**Cost.** Without four running clocks in a row, no window closes until the declaration.

## What remains

If the clocks had stopped before the job started, they set its log time, and the others' jumps do not continue it. Four stopped records in a row then refute those jumps, unless more jumps preceded them.
That log equals [a correct batch with the scattered records of a wrong year](isolated-misdated-records-confirm-jump.md), which must not wait in a join for that year. `rejectsNoCorrectRecordBesideAMajorityThatStoppedLongAgo` shows it.

Before a sorted operator, a clock with fewer than four interrupted reports can be rejected too, since it equals a few misdated records.

[A comparison of six other rules](../ambiguous-sparse-logs.md) has the logs that look alike.
