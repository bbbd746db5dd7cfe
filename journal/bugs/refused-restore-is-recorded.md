# A refused restore was recorded in its savepoint

- **Found by** a review of the code (a model), and confirmed in the simulator.
- **Symptom.** After a refusal for the size of the job record, the savepoint had the record of a restore, which makes other clusters refuse it.
- **Cause.** The placement and the size check followed that write.
- **Fix.** They precede it, and their refusal also discards the imported state.
- **Test.** `SavepointSafetyTest.recordsNoRestoreWhoseJobRecordIsRefused`.
- **Cost.** None.
