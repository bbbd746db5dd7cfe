# A restore to another topic kept the former topic's partition count

**Found by** an independent test of the operator's tools (a model). It was a regression of [an earlier fix](key-changes-partition.md).

**Symptom.** After a restore from a topic with 3 partitions to one with 8, 87 of 100 keys were not in their default partition.

**Cause.** The planner took the former destination from the sink's description, which `Savepoint.createBase` removes.

**Fix.** The leader passes the savepoint's destinations to the planner.

**Test.** `SinkProgressSimulationTest.keepsASavepointsPartitionCountOnlyForItsDestination`.

**Cost.** None.

**Open.** A savepoint of 0.1.0 names no destination, and a topic of the same name on another server counts as the same one, so these keep their count. `RestoreDestinationTest` has an expected failure for each.
The current count is no safe default: the former may be the original topic, and the latter a replica of it, whose keys would then change their partition. `weir.repartition-sinks=true` selects it at the restore.

**Closed** by [log matching](../sink-log-matching.md): a new destination needs `--reset-sink`, and the reset of absent progress takes the current partition count.
