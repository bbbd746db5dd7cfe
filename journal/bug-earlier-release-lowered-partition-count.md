# A partition count that an earlier release has lowered stays lowered

- **Found by** the author of [an earlier fix](bug-restored-file-counts-as-added.md) (a model).
- **Symptom.** An earlier release resumed a job while a `readOnce` file was missing. Once the file is back, each update is refused because the source has "grown", unless it has `--allow-partial-results`. 0.2.0 refuses it too.
- **Cause.** `BoundedPartitions` compares the listing with the stored plan, which equals that of a source that has really grown. Only the checkpoint's positions differ.
- **Open.** No fix was attempted. The planner would have to read the checkpoint or savepoint, which its request does not name.
- **Test.** `LoweredPartitionCountTest.countsNoPartitionWithAStoredPositionAsAdded`.
