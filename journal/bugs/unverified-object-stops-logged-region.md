# A logged region stops in a store outage if it needs an unverified object

- **Found by** the simulator at commit f131f0e8, `SIMULATION_JOB=store-outage tests/simulate 1019261 1`, and on real processes by independent testing of c5f77139, after a broker's pause of 350 ms. [The audit's outage without commits](../fault-testing.md#the-audit-of-040) probably had the same cause.
- **Symptom.** A region with a checkpoint log kept appending, and committed nothing for the whole outage of the store.
- **Cause.** A checkpoint that went to the store, at an attempt's start or after a slow append, gave its blobs their locations at once, and later log records referred to them. The leader commits nothing that needs an object which it has not found, and cannot find it during the outage.
- **Fix.** Such an object [waits for its verification like a consolidation](../checkpoint-log.md#objects-that-are-written-before-their-verification), and later checkpoints contain its blobs until then. Only a write beyond the worker's limits of memory or disk is used at once.
- **Test.** `CheckpointLogWriterTest.refersOnlyToVerifiedObjectsThatTheCollectorKeeps` and `CheckpointLogSimulationTest.commitsThroughAnOutageThatFollowsAFailedAppend`. The seed fails at c5f77139, and passes there with this change alone.
- **Cost.** While a region writes to the store, it repeats a blob until the leader's answer. An attempt's first objects, up to the worker's limit, are one PUT from memory instead of stripes. Neither was timed.
