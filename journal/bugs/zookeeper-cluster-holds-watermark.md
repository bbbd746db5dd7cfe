# No window closes on Kafka with ZooKeeper

- **Found by** independent testing of c5f77139.
- **Symptom.** On Kafka 3.9, the job stalled with `NOT_CONTROLLER` if the controller's broker answered 20 ms later than the others.
- **Cause.** `BrokerClient.fetchCurrentMetadata` asks the fastest broker, and only KRaft brokers forward that request.
- **Same mistake.** The creation, reassignment and deletion of a topic, so that a sink published nothing.
- **Fix.** `HedgedQuery` follows each `NOT_CONTROLLER`: it asks the controller that the metadata names, and then the other brokers.
- **Test.** `ServerAnswerTest.sendsEachAdministrativeRequestToTheController` and `asksTheControllerAfterAnotherBrokerHasRefused`.
- **Cost.** Two more round trips for such a request with ZooKeeper, and none with KRaft.
- **Limit.** With ZooKeeper, each broker denies the listing of reassignments itself, before it checks that it is the controller (`KafkaApis` of 3.9.1). Without `Describe` on the cluster, the partition count therefore rests on the metadata of all brokers, of which the controller is one.
