# An upgrade, its rollback and its repetition reordered a key's records

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A stateful function behind a temporal join received 2, 1, 3.
- **Cause.** A waiting record kept its stamp while the job used none. A later record without a stamp then left first.
- **Fix.** A join and a reorder buffer remove the restored stamps if their plan has none. The buffer first sorts by them, which keeps the order of emission.
- **Test.** `RetainedRecordsUpdateTest.keepsTheOrderOfWaitingRecordsWhenStampsEndAndResume`
- **Cost.** One more copy of those records, in one restore.
