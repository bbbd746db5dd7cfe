# No worker was replaced if more than half lacked the store

- **Found by** an independent test, by reading (a model).
- **Symptom.** In the simulator, a job on three workers stayed stalled when two could not write to the store.
- **Cause.** A probe counted only if half of the workers had answered, so that an outage of the store blames none.
- **Fix.** If fewer answer, every fourth round counts.
- **Test.** `FaultDetectionTest.movesAJobToTheMinorityOfWorkersThatReachesTheStore`.
- **Cost.** A store that returns for the workers more than 30 s apart causes a rollback.
