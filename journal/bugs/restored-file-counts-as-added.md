# A restored file of a bounded source counted as added

- **Found by** an independent review of earlier fixes (a model).
- **Symptom.** A job was resumed while one of three `readOnce` files was missing. Once the file was restored, a rescale was refused because the source had "grown".
- **Cause.** The resumption stored a plan with the lower partition count.
- **Fix.** A plan keeps the previous count and digest while partitions are missing, as the checkpoint keeps their positions.
- **Test.** `MissingPartitionTest.countsNoRestoredFileAsAdded`.
- **Cost.** A count that an earlier release has lowered [stays lowered](earlier-release-lowered-partition-count.md).
