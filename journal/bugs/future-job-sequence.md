# A leader's former wrong clock makes later jobs trust future timestamps

**Found by** an independent test, by reading (a model), and reproduced with libfaketime.

**Symptom.** A job was submitted while the leader's clock was 30 days ahead. After the clock's correction, another job confirmed a row that was 4 minutes in the future, and rejected the next 16 as late.

**Cause.** A job's sequence exceeds those of all earlier jobs, and sources took it for a lower bound of the wall clock.

**Fix.** It counts only up to [the leader's clock](worker-clock-ahead.md). A shared source requests a decision for each implausible jump that it holds, also before the sequence.

**Test.** `SharedSourceJumpTest.confirmsNoFutureHeartbeatBeforeAFutureJobSequence` and `judgesARefutedRecordByTheClockAndNotByAFutureJobSequence`.

**Cost.** One further decision for a backlog of a shared source. A partition's first records are still compared with the sequence, on which all copies agree: below it, two confirm a time instead of four.
