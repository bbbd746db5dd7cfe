# A restored backup recovered from the checkpoint log of the discarded history

- **Found by** an independent test of the operator's tools (a model). The second cause was found while fixing the first.
- **How it showed.** A snapshot of the store was restored and adopted. A region with a checkpoint log then failed in each attempt with a bare `NoSuchFileException`, and `reset-sink` stayed pending.
- **Cause.** The log is no part of a backup. A recovery copied its newest checkpoint to the store and made it the base, although it referred to a consolidation after the backup.
  An adopted backup also reuses attempts, so records of the discarded history could pass for those of the present attempt.
- **Fix.** Before the copy, the leader checks that the store has what the logged objects refer to. Otherwise the region names the backup, and `reset-sink` continues from the store's last checkpoint.
  A binding's name has the log's end offset, and a recovery reads no record before the attempt's first binding. An earlier binding has none, which means 0.
- **Tests.** `CheckpointLogSimulationTest.recoversFromNoLoggedCheckpointWhoseReferencesABackupLacks` and `ignoresRecordsOfTheSameAttemptThatPrecedeItsBinding`.
- **Cost.** A recovery from the log takes one more listing, and up to one per worker for each object that is newer than the store's last checkpoint. It was not measured.
