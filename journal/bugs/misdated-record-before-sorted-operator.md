# A misdated record makes up to three records late before a sorted operator

**Found by** [a comparison on random logs](../stopped-or-fast-clock.md). **Open**, and also in release 0.4.0 for two or more in a row.

**Symptom.** In a quarter-hourly log, a record that is 10 minutes ahead precedes the last correct one of its batch. That one is `LATE`, or with `ofLogTime()` takes the misdated time.

**Cause.** `t, T, t, T+, T+, T+, T+` is also an early report followed by a delayed one, and a sorted operator cannot take both at their own times. So is `t, T, T, t` at the end of a log.

**Attempts.** Rejecting the jump [loses the first record after a pause](delayed-record-rejects-predecessor.md). Failing the job would stop it for one delayed meter. The jump is now accepted only if fewer than four records have interrupted its run, which bounds the loss.

**Test.** `JumpThresholdPropertyTest.ignoresAMisdatedRecordNearTheNextReportBeforeASortedFunction` is an expected failure.
