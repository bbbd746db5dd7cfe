# An upsert ended on an old value after its table gained a trigger

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A table gained a trigger while the sink's shards held rows behind a temporal join. After a rescaling, 5 of 40 keys ended on an earlier value.
- **Cause.** The new plan sent all rows to the first shard. The held rows stayed in the other shards, which commit separately. Only a base with channel state or unpublished output was checked.
- **Fix.** `SinkBuffers` assembles a base in which the first shard has the rows of all reorder buffers and sorters, for updates, restores and `RoutingUpgrade`. `OrderedOperator` gives those rows the key of the new ones.
  The rows of the first shard lack their hashes, so behind a temporal join the planner keeps that routing. While rows are held, another routing is refused if the same update removes the join or moves operators between regions.
- **Tests.** `SinkBuffersUpdateTest`.
- **Cost.** Such a sink keeps one writer after the trigger is dropped. The update writes one more object, and is refused while a repair is pending. Its time was not measured.
