# The test driver accepted a sink key that a cluster refuses

- **Found by** a review (a model).
- **Symptom.** `JobTestDriver.updateJob` accepted another key for a sink behind a temporal join.
- **Cause.** The driver's replacement sink did not forward `describeHash`. It also had one shard, for which `SinkRules` compares no keys.
- **Fix.** It forwards the description. If there is one, it has two shards wherever a cluster would have several. A sink from a savepoint keeps its stored count, so the driver's earlier savepoints still restore.
- **Test.** `SinkHashUpdateTest`.
- **Cost.** The driver connects to no destination, so it also refuses the change where a cluster would find that all records go to the first shard.
