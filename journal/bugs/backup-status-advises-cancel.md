# After the restore of a complete backup, the status advised deleting the job's state

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** For a job that had restarted before the backup, the status named only `job cancel --allow-dropped-output`, although `reset-sink` continued with exact totals.
- **Cause.** `JobStore.findBase` listed only from the committed checkpoint, which the backup precedes. The attempt's base had been collected, so the job looked like [one that is newer than the backup](backup-precedes-restored-job.md).
- **Fix.** It reports an absent base only if the attempt has no earlier complete checkpoint either.
- **Test.** `JobIsolationTest.advisesAResetIfTheBackupLacksOnlyTheCollectedBaseAndLaterCheckpoints`
- **Cost.** One more listing in a recovery that fails anyway.
