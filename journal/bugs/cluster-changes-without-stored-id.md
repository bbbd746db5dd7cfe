# A job without a stored cluster id follows its addresses to another cluster

- **Found by** the project's own list of assumptions.
- **Symptom.** All bootstrap addresses pass to another Kafka cluster between two attempts, and the job connects to that one.
- **Cause.** Only the planning [stores the id](../kafka-cluster-identity.md). A job of 0.3.0 or earlier has none before its first update, and neither has one whose brokers did not answer the planning.
- **Extent.** A source still stops at another topic id once a checkpoint has one, and a sink at absent progress once it has claimed. So results change only before that, or in a clone with the same topic ids.
- **No fix is possible before the first answer,** since the job then knows only the addresses. The id in positions and progress [was rejected](../kafka-cluster-identity.md#where-the-expected-id-comes-from).
- **Attempt, not kept.** `ReleaseUpgrade` updated each running job without a stored id, as it does for the routing of 0.1.0. `ReleaseUpgradeTest` had not finished with it after about 6 minutes on a saturated machine, so it is neither confirmed nor refuted. It would stop each such job once, and would help only from that update on, when the first checkpoint and the sinks' claims already reveal another cluster. The updated plan would also no longer count as one of an earlier release, on which [the rule for positions without an identity](../release-upgrade.md#decisions) depends.
- **A report of the id from the tasks gains nothing that lasts,** and was not built. It protects a job only once the leader has stored it, which takes the same store and majority as the first checkpoint. From that checkpoint on, the topic ids and the claims reveal every cluster but a copy of the disks, and such a copy has the same cluster id too. Before either is stored, an attempt that has seen one cluster and died equals one that has seen none.
- **Avoid it** with `kafka.cluster.id`, or any update.
- **Test.** An expected failure in `ClusterIdentityTest`.
