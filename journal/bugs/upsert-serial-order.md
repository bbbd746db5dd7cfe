# A batched upsert assigned sequence values in key order

**Found by** an independent test of the connectors (a model).

**Symptom.** A `serial` column numbered one batch's rows by key, so the values depended on the checkpoint boundaries.

**Cause.** The bulk statement inserts in the order of `DISTINCT ON`, and the catalog query ignored defaults.

**Fix.** An upsert sorts its keys by their first records if it omits an identity column, or one whose own or domain default calls a volatile function.
It updates the existing keys first, since `ON CONFLICT` takes a value for each of them in every batch.

**Failed attempts.** One statement for each row used a value for each update. An independent review (a model) exhausted a `smallserial` with 10 keys that way.
Another review showed that a plain `=` in the update does not resolve for all key types. It now names the base type and its schema.

**Open.** The update is left out if the role may not use the schema of a key's base type, or if the column overrides its type's collation; a third review showed that it fails there. The gaps then depend on the batches.
`assignsTheSameSequenceValuesToKeysThatOnlyTheirIndexCanCompare` is expected to fail.

**Test.** `UpsertTest.assignsSequenceValuesInRecordOrder`, `assignsTheSameSequenceValuesAtAnyBatchSize` and `usesNoSequenceValueForAnExistingRowOfOnlyKeys`.

**Cost.** One more sort and one join for such a table. 200,000 upserts into a partitioned table of 2 million rows took 27 and 38 s, against 8.6 s with 0.2.0, on shared cores.
