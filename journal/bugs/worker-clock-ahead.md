# A worker whose clock is ahead makes punctual records late

**Found by** an independent test, by reading (a model), and reproduced with libfaketime.

**Symptom.** A worker's clock was 10 minutes ahead. After one idle timeout, all 19 punctual rows were rejected as late.

**Cause.** An idle partition followed the clock of whichever worker read it.

**Fix.** The leader reports its clock to each worker every 10 s, and the worker continues it with its monotonic clock. Idle timeouts, and the confirmation of a jump without a successor, use the earlier of the two clocks.

**Rejected.** The leader's clock alone moves the fault to another node. Excluding the worker needs a third clock to tell which is wrong.

**Test.** `IdlePartitionTest.ignoresAWorkerClockThatIsAhead` and `ignoresACoordinatorClockThatIsAhead`.

**Cost.** `AnnounceTerm` has a further field and is repeated. A leader whose clock is behind delays the output that waits for the clock by as much. If both clocks are ahead, as on one machine, nothing shows it.
