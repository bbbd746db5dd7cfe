# No window closes on Kafka with ZooKeeper

- **Found by** independent testing of c5f77139.
- **Symptom.** On Kafka 3.9, the job stalled with `NOT_CONTROLLER` if the controller's broker answered 20 ms later than the others.
- **Cause.** `BrokerClient.fetchCurrentMetadata` asks the fastest broker, and only KRaft brokers forward that request.
- **Open.** No fix has been tried.
- **Test.** `ServerAnswerTest`, an expected failure.
