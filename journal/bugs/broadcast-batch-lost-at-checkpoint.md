# A recovery lost the records in a broadcast join's lookup batch

- **Found by** an independent test of the core (a model). 0.2.0 does not have the bug.
- **Symptom.** A producer paused several times, and the worker was killed four times. 22 to 54 of 20,000 readings were never published.
- **Cause.** The join empties its batch when its source reports a time, so no snapshot stores it. The source reported none while it emitted the spilled records of a confirmed jump.
- **Fix.** The source reports its time after every step, also if it may not advance.
- **Test.** `SpilledJumpTest.keepsTheRecordsThatABroadcastJoinTakesDuringTheirRelease`.
- **Cost.** Spilled records are joined one at a time; not measured.
