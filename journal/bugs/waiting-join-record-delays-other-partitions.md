# A record that waits in a join delays other partitions

**Found by** a review of the journal's limits (a model).

**Symptom.** On a path with a temporal join and a stateful function, a record that waits for its version delays all that were read after it, from any partition. The results are correct.

**Cause.** The function takes its input in one total order of stamps, which the source assigns.

**Status.** Open. The two alternatives in `update-order.md` break a key's order: one order for each partition can form a cycle with the order of emission, and new stamps at the join's release differ between its tasks. An agreement of those tasks on the versions' time was not built.

**A design without that agreement, not built.** A source stamps a record first with the later of its log time and the versions' time as that task knows it from the triggers, and then with round and tick. Stamps still ascend in each partition, a waiting record follows every released one, and the versions' time moves the frontier of a silent partition.
But while a partition is silent or behind, all ordered results of the join wait one or two more checkpoints for that time. It also changes the stored stamps, needs separate ones for a branch around the join, and must survive a `reset-time`.

**Test.** `PartitionDelayTest.countsJoinedRecordsWhileAnotherPartitionWaits`, expected to fail.
