# A job that was newer than the store's backup vanished

- **Found by** an independent test of the coordinator, by reading (a model).
- **Symptom.** In the simulator, the next leader did not list the job, and its tasks stayed on the workers.
- **Cause.** A leader adopted only the jobs that the store had.
- **Fix.** It also adopts those that only its log has. Such a job stalls with the missing checkpoint as its cause, like [an older one](older-store.md).
- **Test.** `JobIsolationTest.keepsAJobThatIsNewerThanTheBackupOfTheStore`.
- **Cost.** None.
