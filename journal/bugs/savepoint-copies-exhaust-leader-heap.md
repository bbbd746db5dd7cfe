# Concurrent savepoints exhausted the leader's heap

- **Found by** independent testing of c5f77139.
- **Symptom.** 24 jobs with schedules to a slow S3 ended two leaders with `OutOfMemoryError`, and so the majority.
- **Cause.** Each region copied eight objects at a time, with up to 20 MiB of buffers each and no common limit.
- **Fix.** `CopyBudget` admits the copies of all savepoints within a quarter of the heap, and those of all restores within another.
- **Test.** `CopyBudgetTest`.
- **Cost.** Savepoints to a fast location wait behind those to a slow one. The lists of object names are outside the budget.
