# The reported checkpoint went back after the loss of all coordinator disks

**Found by** an independent test of the core (a model).

**Symptom.** With a checkpoint log, `committed_checkpoint` fell from 151 to 54 until a worker registered.

**Cause.** A new leader looked for the durable checkpoint only in the store.

**Fix.** If the store shows that Raft has lost entries, the leader also reads the checkpoint log before it answers. An ordinary election does not, so that it never waits for Kafka.
The value can still be lower while Kafka is unreachable, or after old disks that lack only the commits since the store's last checkpoint.
Only the log then has it, and waiting for Kafka would leave all jobs without a leader. `reportsTheCommitInAnUnreachableLogAfterTheCoordinatorsLoseTheirDisks` is an expected failure.

**Test.** `CheckpointLogSimulationTest.reportsTheCommitInTheLogAfterTheCoordinatorsLoseTheirDisks`.

**Cost.** After a loss of disks, the first election waits for one read of each log, or for its timeout.
