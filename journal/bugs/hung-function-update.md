# A job whose function never returned refused the update that corrected it

- **Found by** an independent test with other jobs (a model).
- **Symptom.** `job update` waited 60 s for a checkpoint with empty channels, and was refused.
- **Cause.** Only a job that had thrown an exception could be updated from its last checkpoint.
- **Fix.** So can a job that had stopped committing before the request and reaches no such checkpoint in 20 s, with the same restrictions. A job that is only slow still commits, and is not affected.
- **Test.** `RegionHaltTest.updatesAJobThatHangsFromItsLastCheckpoint`
- **Cost.** The hung thread stays until its worker restarts.
