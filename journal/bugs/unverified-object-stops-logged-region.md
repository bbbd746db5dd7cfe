# A logged region stops in a store outage if it needs an unverified object

- **Found by** the simulator at commit f131f0e8: `SIMULATION_JOB=store-outage tests/simulate 1019261 1`.
- **Symptom.** A region with a checkpoint log kept appending, and committed nothing for the whole outage of the store. When the store was restored after the check's timeout, the region continued and the seed passed its other checks.
- **Cause.** A checkpoint that goes to the store gives its blobs their locations at once (`CheckpointLogWriter.finishInStore`), and later log records refer to them. `LogVerifier` commits nothing that needs an object which the leader has not found, and the leader cannot find it during the outage.
  In the seed, checkpoints 1 to 5 of a new attempt went to the store. The leader's check of checkpoint 4 began at 936 ms and was delayed for 174 ms. Both workers had appended checkpoint 6 at 1,038 ms, and the outage began at 1,070 ms, so the check failed.
  Every later proposal needed worker 0's object of checkpoint 4. The seed passes if a temporary patch treats that object's checks as successful.
- **The audit.** [Its outage without commits](../fault-testing.md#the-audit-of-040) probably had the same cause, with a fallback after a slow append as the trigger. The seed has no fallback before its outage, so that trigger is still not reproduced.
- **The simulator's check** requires more than [the manual](../../docs/reference/checkpoint-log.md#while-the-store-is-down), which lists this wait. `StoreOutage` starts the outage 0 to 1 s after the log has a record of each worker, even if none of those records has committed. The check is unchanged, and the seed still fails.
- **No fix yet.** A write to the store could keep its blobs until the leader has verified the object, as a consolidation does, so that log records contain them until then. That must cover an attempt's first checkpoints as well as fallbacks. The leader cannot omit the verification, which detects a worker that writes to a copy of the store.
