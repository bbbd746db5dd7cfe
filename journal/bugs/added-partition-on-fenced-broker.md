# A stale broker hid an added partition

**Found by** a review of the code (a model). It was a limit in the journal, without a script.

**Symptom.** A broker that the responding brokers list as fenced accepts records for an added partition that none of them knows. The watermark passes them, and they are late.

**Cause.** Only an unfenced broker is given a partition, and all brokers apply metadata in one order. So the responding brokers must be stale: they lost the controller while the other was down.
`PartitionCounts` excused a silent broker as soon as any view omitted it.

**Fix.** If a broker is silent, or a replica of the topic is fenced, the count must also come from a broker that has just answered `ListPartitionReassignments`.
Brokers forward that request, so even a denial proves that they reach the controller. `CreatePartitions` with `validateOnly` would give the controller's own count, but a source should send nothing that can change a topic.

That missed a broker that no responding one lists, and that holds no replica of the topic, while all known brokers have lost the controller.
A client cannot tell this from an outage of the controller, so every count now needs an answer of the controller that was requested at most 250 ms before its round.
Within that time, such a broker would have to be unfenced, get a partition and accept a record. Asking in each round of 20 ms would send 3,200 requests a second to the controller for 64 source tasks.

**Test.** `StaleBrokerTest.takesNoPartitionCountFromABrokerWithoutAController`, `takesNoPartitionCountWhileNoKnownBrokerReachesTheController` and `stopsTakingPartitionCountsOnceAllBrokersHaveLostTheController`.

**Cost.** The watermark waits during any outage or election of Kafka's controller, and each source task sends it four requests a second. While a broker is fenced, the watermark advances every 100 ms instead of 20 ms. A source with fixed partitions is not affected.
