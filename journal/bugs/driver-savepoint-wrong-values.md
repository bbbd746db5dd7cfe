# The test driver published other values after a restore

- **Found by** an independent review of the fixes (a model).
- **Symptom.** If a keyed sink held records at `stopWithSavepoint`, a new driver published 200 rows of which 174 were distinct, or threw `IndexOutOfBoundsException`.
- **Cause.** The replacement sink encoded a record as its index in a list that the savepoint lacked.
- **Fix.** The savepoint has a further object, `test-outputs`, with the unpublished values. Ids are now negative, so an index of 0.1.0 or 0.2.0, whose value was never stored, fails the job with its cause.
- **Open.** Those savepoints cannot be restored: the values were only in the heap of the earlier driver, and its input is not stored either. Write them again with this release's driver. `restoresTheRecordsThatAnEarlierDriverHeld` is an expected failure, with a savepoint that 0.2.0 wrote.
- **Test.** `DriverSavepointTest.restoresTheRecordsInAReorderBuffer`.
- **Cost.** A held record's class needs a codec at `stopWithSavepoint`, and the same name at the restore.
