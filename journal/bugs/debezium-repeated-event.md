# A repeated Debezium event brings an older row back

**Found by** independent testing of c5f77139.

**Symptom.** After Debezium's restart, a join used former prices until the repeated events had caught up.

**Cause.** Debezium writes each event at least once, and a repetition has a new Kafka timestamp. Each took effect as a new version.

**Fix.** `RepeatedChangeFilter` drops an event whose row has had a later change. It knows the recently changed rows, and [reads the log](../debezium-repeats.md#longer-repetitions) for an event that precedes a change which it has evicted.

**Test.** `RepeatedChangeTest` draws repetitions and restores, also of 80,000 rows.

**No fix is possible from the events** for changes of one row that share a binlog position, or have none. Three statements of one compressed transaction that set a price to 10, 20 and 10 have the same `source` as two, of which the first is repeated.
[Ordering them by `row` lost real changes](debezium-drops-compressed-change.md). `RecentChangesTest` has that expected failure.

**Cost.** See [the design](../debezium-repeats.md#cost).
