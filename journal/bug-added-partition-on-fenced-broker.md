# A stale broker hid an added partition

**Found by** a review of the code (a model). It was a limit in the journal, without a script.

**Symptom.** A broker that the responding brokers list as fenced accepts records for an added partition that none of them knows. The watermark passes them, and they are late.

**Cause.** Only an unfenced broker is given a partition, and all brokers apply metadata in one order. So the responding brokers must be stale: they lost the controller while the other was down.
`PartitionCounts` excused a silent broker as soon as any view omitted it.

**Fix.** If a broker is silent, or a replica of the topic is fenced, the count must also come from a broker that has just answered `ListPartitionReassignments`.
Brokers forward that request, so even a denial proves that they reach the controller. `CreatePartitions` with `validateOnly` would give the controller's own count, but a source should send nothing that can change a topic.

A broker that no responding one has ever listed, and that holds no replica of the topic, still goes unnoticed while every reachable broker has lost the controller.
Asking the controller in every round would cover it, but would stop all watermarks at each controller outage.

**Test.** `StaleBrokerTest.takesNoPartitionCountFromABrokerWithoutAController`.

**Cost.** While a broker is fenced, the watermark advances every 100 ms instead of 20 ms, and waits during an outage of the controller. A source with fixed partitions is not affected.
