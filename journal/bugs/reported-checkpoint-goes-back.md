# The reported checkpoint went back after the loss of all coordinator disks

- **Found by** an independent test of the core (a model).
- **Symptom.** With a checkpoint log, `committed_checkpoint` fell from 151 to 54 until a worker registered.
- **Cause.** A new leader looked for the durable checkpoint only in the store.
- **Fix.** The status of such a region shows only a commit whose id the leader has recorded in the store (`ReportedCheckpoints`), and a new leader reads that record.
- **Failed attempt.** Reading the checkpoint log after a loss of disks still reported less while Kafka was unreachable. Waiting for Kafka would leave all jobs without a leader.
- **Tests.** `CheckpointLogSimulationTest.reportsTheCommitInAnUnreachableLogAfterTheCoordinatorsLoseTheirDisks` and `reportsRecentCommitsThatOutlastTheDisksAndTheLog`.
- **Cost.** The value lags by up to 500 ms and one write. A busy region with a log takes two writes, listings and deletions per second, none of which a commit waits for.
