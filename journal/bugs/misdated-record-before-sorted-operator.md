# A misdated record makes up to three records late before a sorted operator

**Found by** [a comparison on random logs](../stopped-or-fast-clock.md). **Partly fixed.**

**Symptom.** In a quarter-hourly log, a record that was 10 minutes ahead preceded the last correct one of its batch. That one was `LATE`, or with `ofLogTime()` took the misdated time. So did the last record of a short, dense log after two or three misdated ones. Release 0.4.0 rejected only the misdated records in both.

**Cause.** `t, T, t, T+, T+, T+, T+` is also an early report followed by a delayed one, and a sorted operator cannot take both at their own times. So is `t, T, T, t` at the end of a log.

**Fix.** A jump of less than three quarters of the reporting interval is no report, unless it is at the confirmed time. At the end of a log with short steps, jumps outweigh only a record behind the log time, since one at it can have just advanced it.

**Test.** In `JumpThresholdPropertyTest`, `ignoresAMisdatedRecordNearTheNextReportBeforeASortedFunction` and `ignoresMisdatedRecordsBeforeTheLastOneOfAShortLog`.

## What remains

A record that is misdated to the time of a later report equals that report's first record. With `ofLogTime()`, one that is at most 5 minutes ahead equals [a producer with another clock](unequal-producer-clocks-reject-versions.md). Release 0.4.0 rejected a single one of either kind.
Rejecting the jump [loses the first record after a pause](delayed-record-rejects-predecessor.md). Failing the job would stop it for one delayed meter. The jump is accepted only if fewer than four records have interrupted its run, which bounds the loss.
`ignoresAMisdatedRecordAtTheNextReportBeforeASortedFunction` is an expected failure.

[A comparison of six other rules](../ambiguous-sparse-logs.md) has the logs that look alike.
