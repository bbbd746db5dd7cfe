# A bounded job finished at a deposed leader's offset

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** The first bootstrap server lost its controller and stayed reachable. A bounded job finished with 100 of 1,000 records.

**Cause.** All metadata came from the broker that had answered last. A fenced broker answers promptly from its frozen metadata, and serves its former partitions.

**Fix.** `MetadataQuery` asks all brokers, at two levels:

| level | waits for | used for |
| --- | --- | --- |
| newest | a majority, for at most 1 s; takes the highest leader epochs | routing requests |
| confirmed | the partition's in-sync replicas, until they respond or the newest view drops them | the end of a bounded read, idleness, "truncated", "recreated", "lost", a sink's progress, a checkpoint log's range |

A successor is elected from the in-sync replicas and knows its own epoch, so their agreement proves that none has accepted a record. A majority would not: a worker may reach only the cut-off side.
For records written with `acks=all`, one replica of every set of `min.insync.replicas` suffices, so one dead follower delays neither a sink's opening nor a recovery.
Epochs cannot order the views of a recreated topic; there the broker that most views list as unfenced decides. Fetches carry the leader epoch.

The same mistake was in `PositionValidator`, `EdgeReader`, `ProgressLog`, `OutputLog` and `KafkaCheckpointLog`, whose false errors advised repairs that lose data.

**Test.** `StaleBrokerTest`.

**Cost.** Each client has a metadata connection to every broker, and each refresh is one request to each. Idleness and the start of a bounded read wait for a dead in-sync replica until it is fenced, 9 s by default.
