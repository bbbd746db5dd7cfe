# An update reverted a restored job to its former topic's partition count

- **Found by** an independent test of recent fixes (a model).
- **Symptom.** A job was restored from a topic with 3 partitions to one with 8, and failed as it started. After an update it wrote only to partitions 0 to 2.
- **Cause.** That update is planned against the savepoint's plan, which lacks the sink's description. [Only the restore](new-topic-keeps-partition-count.md) passed the saved destinations to the planner.
- **Fix.** `JobUpdate` passes those of each region's base.
- **Test.** `RestoreDestinationTest.keepsTheRestoredPartitionCountInAnUpdateBeforeTheFirstCheckpoint`.
- **Cost.** None.
