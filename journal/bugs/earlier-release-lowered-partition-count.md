# A partition count that an earlier release has lowered stays lowered

- **Found by** the author of [an earlier fix](restored-file-counts-as-added.md) (a model).
- **Symptom.** An earlier release resumed a job while a `readOnce` file was missing. Once the file is back, each update is refused because the source has "grown", unless it has `--allow-partial-results`. 0.2.0 refuses it too.
- **Cause.** `BoundedPartitions` compares the listing with the stored plan, which equals that of a source that has really grown. Only the checkpoint's positions differ.
- **Failed attempt.** The planner accepted the higher count after a plan of an earlier release, and the source tasks compared it with their restored positions. The test passed, but a source that has really grown was no longer refused at the planning, before anything changes. That is worse: here, the tasks restore each stored position with the option too.
- **Open.** The planner would have to read the checkpoint. Workers can read a savepoint only after its import, which needs the plan.
- **Test.** `LoweredPartitionCountTest.countsNoPartitionWithAStoredPositionAsAdded`.
