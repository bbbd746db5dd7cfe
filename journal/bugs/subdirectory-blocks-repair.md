# A subdirectory blocked a repair of a followed directory

- **Found by** an independent review of earlier fixes (a model).
- **Symptom.** `set-position --offset latest` stayed pending, and each attempt of the formerly healthy job failed.
- **Cause.** [The repair of added partitions](repair-misses-added-partition.md) called `fetchPartitionCount`, in which the file source also validates a submission: subdirectories and all headers.
- **Fix.** A repair counts the partition names if the source has any.
- **Test.** `PositionRepairTest.repairsASourceThatASubmissionWouldRefuse`.
- **Cost.** None.
