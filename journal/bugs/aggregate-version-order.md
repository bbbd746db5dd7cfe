# Versions depend on the arrival order of partitions

**Found by** an independent test of the operators (a model).

**Symptom.** A running sum with a second consumer gave the join 50 where a batch computation gives 100. The manual stated that as a limit.

**Cause.** Only a function without other consumers sorted its input, since a later merge by stamps would undo its order.

**Fix.** Every function that sends versions sorts. So do the stateful functions before it, and the keyed sinks and stateful functions behind any of them (`VersionOrder.findSortedOperators`). The order of log time, partition and offset agrees with both the offset order and each function's emission order; stamps only break its ties. Updates that were emitted before the sorter existed keep their order.

**Other attempts.** Rejected on paper: a second copy of the function doubles its state and its side effects; stamps made of log times are not comparable with those of other paths; keeping the input's stamps breaks the offset order at a sink with another key.

**Test.** `DerivedVersionsTest.keepsBothOrdersOfACountThatAlsoGoesToAKeyedSink`, `AggregatedVersionsTest`, and the simulator.

**Cost.** The function's other consumers wait until every partition has passed a record's log time. Snapshots have a new section, `log-time-order-start`.
