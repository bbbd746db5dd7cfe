# A sink on Kafka 2.8 was accepted, and failed each attempt

- **Found by** running a job against Kafka 3.9.1, 3.0.2 and 2.8.2 with ZooKeeper.
- **Symptom.** On 2.8.2, the job restarted for ever with "Cannot create a v3 FindCoordinator request". The manual named no oldest version.
- **Cause.** The sink needs `DescribeTransactions` and batched `FindCoordinator` requests, both of Kafka 3.0.
- **Fix.** The planning refuses the sink if a broker lacks the former, and the manual names the versions. A source ran on all three.
- **Test.** `ServerAnswerTest.refusesASinkAtItsPlanningBeforeKafka3`.
- **Cost.** One request for each sink at a planning.
