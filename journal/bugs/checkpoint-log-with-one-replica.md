# A checkpoint log on two brokers has one replica

- **Found by** a review of the code at c5f77139, and not seen on a cluster.
- **Symptom.** With two brokers and Kafka's defaults, the loss of one disk would lose the log.
- **Cause.** If three replicas were impossible, the topic took the cluster's default.
- **Fix.** It takes as many replicas as there are brokers, up to three, of which two must be in sync. An existing topic is unchanged.
- **Test.** `CheckpointLogSetupTest.createsAsManyReplicasAsTheClusterHasBrokers`.
- **Cost.** With one of two brokers down, the region writes to the store.
