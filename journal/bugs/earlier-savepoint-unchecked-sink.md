# A savepoint of 0.2.0 was restored with another sink key, and upserts ended on old values

- **Found by** an independent review of the [fix for held upserts](trigger-reorders-held-upserts.md) (a model).
- **Symptom.** A new cluster restored a savepoint whose PostgreSQL sink held rows behind a temporal join, with the key's columns in another order. 8 of 40 keys ended on an earlier value.
- **Cause.** The plan of such a savepoint describes neither the sink's hash nor its fields, and the savepoint lacks the JAR. So no check saw the change, and new rows overtook the held ones through other shards.
- **Fix.** `UnknownSinkHashes` routes all rows of such a sink to its first shard if it holds any, and `SinkBuffers` moves the held ones there. That keeps the order under any key, and refuses nothing.
- **Tests.** `SinkBuffersUpdateTest.movesHeldRowsWithAnUnknownHash` and `keepsAllShardsForAnUnknownHashWithoutHeldRows`.
- **Cost.** Such a sink keeps one writer while it follows the join, also with an unchanged key. Its throughput was not measured.
- **Open.** The shards are not merged if the restore moves operators between regions, or if the savepoint has channel state or unpublished output. `SinkBuffers` cannot merge those bases, so the other routing would refuse unchanged restores.
  A renamed column is not checked, since only the encoded rows name their fields, and `Sink` cannot decode them. The job then [fails at those rows](renamed-column-fails-held-rows.md).
  The expected failures are `keepsTheOrderOfAnUnknownHashInAnotherRegion` and `refusesAMissingFieldOfAnEarlierRelease`. After a restore with the unchanged sink, `job update` checks both changes.
- **Closed** by [the rule for missing evidence](../update-evidence.md): the previous code describes the sink, so another key or a missing column is refused. `UnknownSinkHashes` is deleted.
