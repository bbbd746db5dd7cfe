# A job that was restored after a backup of the store got advice that could not work

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** After the backup was restored, the later job and its cancelled predecessor were both active under one name. Both advised `reset-sink` by that name, which reached only the later job. That then failed with a bare `NoSuchFileException`.
- **Cause.** A recovery took the attempt's base without checking that the store has it, and the advice named the job ambiguously.
- **Fix.** A job whose base is absent stalls, refuses the repair, and names the commands that continue: cancel it, and restore its savepoint or repair its predecessor. The advice has the job's id. The answer to a reset of all sinks shows the requested repair instead of the last one.
- **Rejected.** Keeping the predecessor cancelled would delete the backup's state, which may be the only one left.
- **Tests.** `JobIsolationTest.namesTheWayOnForAJobThatWasRestoredAfterTheBackupOfTheStore` and `continuesFromABackupOfTheStoreAfterAReset`.
- **Cost.** One listing in the recovery of an attempt without a checkpoint.
