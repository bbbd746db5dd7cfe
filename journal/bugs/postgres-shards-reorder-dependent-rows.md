# PostgreSQL refuses a valid row because another shard is ahead

**Found by** independent testing of c5f77139.

**Symptom.** An upsert into a table with a second unique column failed in each attempt with a duplicate key. A value had moved from one key to another, and the later row was committed first.

**Cause.** The sink used several shards unless the table could consider different keys equal. It ignored constraints that relate rows of different keys.

**Fix.** `RowDependencies` selects the first shard for a foreign key to the same table, and for an upsert with an exclusion constraint or a unique index that lacks a key column. An index of columns that get only their defaults, such as a serial id, does not count. Neither does a unique index for `ofAppend`, where no order avoids a duplicate.

**Test.** `UpsertTest.usesSeveralShardsExactlyIfTheOrderOfKeysHasNoEffect` writes random rows in two orders for each constraint. An older case expected several shards for `UNIQUE (note)`, and now expects one.

**Cost.** Such a sink has one connection instead of four. The lost throughput was not measured.
