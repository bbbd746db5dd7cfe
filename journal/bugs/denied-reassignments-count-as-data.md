# A Kafka sink fails with the documented permissions

- **Found by** independent testing of c5f77139.
- **Symptom.** Without the optional `Describe` on the cluster, the progress topic could not be created. One that was created by hand was accepted with too few replicas.
- **Cause.** `TopicAdministration.fetchMinTargetReplicaCount` reads the empty replica lists of a denied request as a count of 0.
- **Open.** No fix has been tried.
- **Test.** `ServerAnswerTest`, an expected failure.
