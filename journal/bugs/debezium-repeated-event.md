# A repeated Debezium event brings an older row back

**Found by** independent testing of c5f77139.

**Symptom.** After Debezium's restart, a join used former prices until the repeated events had caught up.

**Cause.** Debezium writes each event at least once, and a repetition has a new Kafka timestamp. Each took effect as a new version.

**Fix.** `RepeatedChangeFilter` drops an event whose row has had a later change. It stays open for a repetition that follows that change by more than 32,768 other rows, divided by the number of partitions, or by that many offsets and a restart of the job. [The design](../debezium-repeats.md) has the options that would close it, and why they were not taken.
It also stays open for changes of one row that share a binlog position, or have none: [ordering them by `row` lost real changes](debezium-drops-compressed-change.md).

**Test.** `RepeatedChangeTest` draws repetitions and restores. `RecentChangesTest` has an expected failure for each open case.

**Cost.** See [the design](../debezium-repeats.md#cost).
