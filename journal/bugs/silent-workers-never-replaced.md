# A job whose workers all fell silent never moved

- **Found by** an independent test of the core (a model).
- **Symptom.** All three workers of a job were paused, and a new one was available. Nothing committed for as long as observed.
- **Cause.** No peer was left to confirm the silence, and the rule for a silent root required available workers for half of the placement, in case the leader was cut off.
- **Fix.** After 20 s, one worker that has been available for 10 s is enough. A leader that is cut off [has handed over](leader-without-workers-keeps-leading.md) by then.
- **Test.** `FaultDetectionTest.movesAJobWhoseWorkersAreAllSilentToOneNewWorker`.
- **Cost.** If all coordinators are cut off from a job's workers for 20 s and hear another worker, the job rolls back and moves there.
