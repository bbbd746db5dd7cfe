# A Kafka sink fails with the documented permissions

- **Found by** independent testing of c5f77139.
- **Symptom.** Without the optional `Describe` on the cluster, the progress topic could not be created. One that was created by hand was accepted with too few replicas.
- **Cause.** `TopicAdministration.fetchMinTargetReplicaCount` reads the empty replica lists of a denied request as a count of 0.
- **Same mistake.** Without `DescribeConfigs` on the output, its settings counted as Kafka's defaults. A progress topic that could be described was then changed to those, or stopped the sink if it could not be changed.
- **Fix.** A denial gives no replica count, and no `min.insync.replicas` of the output to compare. The progress topic is then created without unclean elections, and [corrected if it has them](progress-topic-allows-unclean-election.md).
- **Test.** `ServerAnswerTest.takesNoReplicaCountFromADeniedRequest`. `PermissionTest` runs a source, a sink and a checkpoint log against Kafka's authorizer, with only the required permissions.
- **Cost.** None.
