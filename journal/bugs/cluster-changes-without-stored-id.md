# A job without a stored cluster id follows its addresses to another cluster

- **Found by** the project's own list of assumptions.
- **Symptom.** All bootstrap addresses pass to another Kafka cluster between two attempts, and the job connects to that one.
- **Cause.** Only the planning [stores the id](../kafka-cluster-identity.md). A job of 0.3.0 or earlier has none before its first update, and neither has one whose brokers did not answer the planning.
- **Extent.** A source still stops at another topic id once a checkpoint has one, and a sink at absent progress once it has claimed. So results change only before that, or in a clone with the same topic ids.
- **No fix is possible before the first answer,** since the job then knows only the addresses. The id in positions and progress [was rejected](../kafka-cluster-identity.md#where-the-expected-id-comes-from).
- **Not tried.** Storing the id that the first attempt sees in the job's record, which would need a report from the tasks to the leader.
- **Avoid it** with `kafka.cluster.id`, or any update.
- **Test.** An expected failure in `ClusterIdentityTest`.
