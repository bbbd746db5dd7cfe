# The repair of a manifest kept the damaged deltas beside it

- **Found by** a review of the state code (a model), and confirmed in a unit test.
- **Symptom.** After [a manifest was written again](corrupt-manifest-stops-collection.md), the warnings ended, but later checkpoints still needed the deltas in the damaged object.
- **Cause.** Only a flush replaces deltas, and a task with few changes may never flush.
- **Fix.** The report of a damaged object also makes each task flush all of its namespaces from memory.
- **Not covered.** Only a restore reads deltas, so damage that spares the manifests is first noticed there, like that of a cold run at its first read. Reading the store periodically would be a new feature.
- **Test.** `StateDamageTest.replacesTheDeltasInAnObjectWithADamagedManifest`.
- **Cost.** One flush of each task for each damaged object.
