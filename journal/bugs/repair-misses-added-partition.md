# No repair could pass a failing record in an added partition

- **Found by** an independent test of the operator's tools (a model).
- **How it showed.** A function failed on the first row of a new file in a followed directory. `skip-record` was refused with "the source has no partition=1", and `set-position --offset latest` did not move that file.
- **Cause.** Repairs applied only to the partitions of the plan and the checkpoint, and each attempt failed before a checkpoint had the new one.
- **Fix.** If a repair can change a further partition of an unbounded source, the task fetches the partition count, and opens the added partitions with the repairs applied.
- **Test.** `PositionRepairTest.skipsARecordOfAPartitionThatNoCheckpointHas` and `skipsTheBacklogOfAPartitionThatNoCheckpointHas`.
- **Cost.** One request or listing per task and attempt while such a repair is pending.
