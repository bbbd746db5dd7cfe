# A sorter's rows kept their key hashes in a sink's first shard

- **Found by** an independent review of the [fix for held upserts](trigger-reorders-held-upserts.md) (a model).
- **Symptom.** A sorter's row moved to the first shard, and an update removed the sorter. A later row of another input partition then overtook it. Only a unit test has shown this.
- **Cause.** The reorder buffer inherited the row under its hash, while new rows have the key 0. `OvertakenRecords` is not affected: a sorted sink follows a stateful function, so its records with offsets never arrive in offset order.
- **Fix.** `LogTimeSorter` applies `OrderedOperator.adaptShardKeys` to its restored records.
- **Test.** `OrderedOperatorTest.keepsTheOrderOfASortersRecordThatMovedToTheFirstShard`.
- **Cost.** One more copy of such a sink's restored rows, which was not measured.
