# A short early jump is trusted without a successor

**Found by** a review of the journal's limits (a model).

**Symptom.** A heartbeat, or a record within a partition's first 16 advances, is dated up to 5 minutes ahead of its successors, but not of the wall clock. Those successors were rejected as late.

| cause | fix | test in `SharedSourceJumpTest` |
| --- | --- | --- |
| A source that regions share trusted any such jump among its first 4 advances. | It follows the rules of other sources, with [one clock for all copies](shared-source-single-heartbeat.md). | `refutesAnEarlyJumpOfASharedSource` |
| The clock confirmed an old jump at once, although its producer was still writing. | Unless the jump has the present time, its partition must be silent for 1 s. | `refutesAJumpInThePastWhileItsProducerWrites` |

**Cost.** The windows that an old last record closes fire 1 s later.

**Open: the producer pauses after the misdated record.** No fix is possible. Take one-minute windows, a lateness of 5 s, and the input `0`, `4 min`, a silence, `1 s`, all in the past.

1. If the silence never ends, the input is correct and complete, and the first window must be published after some finite time. The tutorial depends on it, and so does any closing heartbeat.
2. Let the silence last longer than that time. If `4 min` is correct, `1 s` is late: it must be rejected, and the job must continue.
3. If `4 min` is misdated, `1 s` belongs in the published window.

Cases 2 and 3 have the same records and timing, and demand different outputs. Waiting violates case 1, and stopping violates case 2, which is also how a job's test provokes a late record.
So the record is rejected, and never dropped: it goes to `getRejects()`, or stops a job that does not consume those. `reset-time` lowers the time for the records that follow.

An attempt made every such jump wait for its successors. Case 3 passed, but `TimeJumpTest.ignoresMisdatedFirstRecordsOfABacklog` failed: windows before the last correct records stayed unpublished, as in case 1.

**Test.** `HeldVersionsTest.acceptsTheSuccessorOfAMisdatedRecordThatEndedTheLog` is case 3, and expected to fail.

**Closed** by [own time or reject](../own-time-or-reject.md): no clock confirms a jump, so case 1 waits for a second record, and `job status` says so.
