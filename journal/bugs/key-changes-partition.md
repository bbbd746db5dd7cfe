# A key changed its output partition at an unrelated update

**Found by** an independent test of the Kafka connector (a model). It was a limit in the manual.

**Symptom.** After the output topic had grown, a rescaling moved 33 of 50 keys to another partition, between which consumers see no order.

**Cause.** The planner fetched the sink's partition count at each update.

**Fix.** A sink keeps the count of the previous plan, also across a savepoint, unless its destination is another one or has fewer partitions.
`--param weir.repartition-sinks=true` adopts the current count for one update, at a time when the consumers can accept the move.

**Test.** `SinkPartitionsTest`.

**Cost.** Added partitions stay empty until that update.
