# Unconfirmed first times exhaust the heap

- **Found by** a heap histogram for [many followed files](followed-files-exhaust-heap.md).
- **Symptom.** 1,000 followed files of 900 rows with one timestamp ended a worker of `96m`.
- **Cause.** Until four records span 5 s, or 1,000 have arrived, a partition's `JumpRun` keeps an entry of 28 bytes for each record. Each checkpoint stores them all. `HeldRecordBudget` counts only held records.
- **Open.** Only a source without any time is fixed. Runs of equal times could share one entry, which needs a new stored form; that has not been tried. `withoutJumpConfirmation()` keeps no entries.
- **Test.** `HeapLimitTest`, an expected failure.
