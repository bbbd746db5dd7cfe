# Two concurrent drains left no worker

- **Found by** an independent test of operations (a model).
- **Symptom.** Two clients each drained one of two workers, and both requests were accepted.
- **Cause.** The check used the exclusions that heartbeats had confirmed.
- **Fix.** A worker counts as drained from the leader's request on.
- **Test.** `FaultDetectionTest.refusesTheSecondOfTwoDrainsThatLeaveNoWorker`.
- **Cost.** None.
