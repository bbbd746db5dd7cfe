# Misdated records at the end of a log make correct ones late

**Found by** a lead from independent testing of [the first correction for stopped clocks](stopped-clocks-reject-correct-records.md).

**Symptom.** Four misdated records alternated with the last four correct ones of a bounded log before a temporal join. The correct ones were `LATE`.

**Cause.** The end of the input confirmed plausible jumps that were at least as many as the records between them.

**Fix.** [That vote is removed](../stopped-or-fast-clock.md).

**Test.** In `JumpThresholdPropertyTest`, `ignoresMisdatedRecordsAtTheEndOfALog` and `ignoresAMajorityOfPlausibleMisdatedRecords`.

**Cost.** Before a sorted operator, misdated records that ascend like four reports fail the job until it declares `withMaxJump`.
