# Retention replaced usable savepoints by ones that needed the lost site

- **Found by** independent testing of c5f77139.
- **Symptom.** Under a backlog, all retained savepoints needed the first site's edge topics or destinations, and the schedule reported no error.
- **Cause.** A savepoint falls back to a checkpoint with records in its channels or unpublished output. The schedule discarded that warning, and counted the savepoint.
- **Fix.** A scheduled savepoint fails before its copy unless its checkpoint is self-contained. The error stays during the next try, and has a metric. Regions at unequal offsets still count, since `--allow-unequal-offsets` restores them anywhere.
- **Test.** `SavepointSafetyTest.writesOnlyScheduledSavepointsThatRestoreToAnotherDestination`, `SavepointSchedulerTest.keepsTheErrorDuringTheNextTry`.
- **Cost.** A job gets no scheduled savepoint while it is that far behind. It is tried each 10 minutes, since each try delays its output. Savepoints of 0.4.0 are not checked.
