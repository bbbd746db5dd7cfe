# A batched upsert assigned sequence values in key order

**Found by** an independent test of the connectors (a model).

**Symptom.** A `serial` column numbered one batch's rows by key, so the values depended on the checkpoint boundaries.

**Cause.** The bulk statement inserts in the order of `DISTINCT ON`, and the catalog query ignored defaults.

**Fix.** An upsert writes each row separately if it omits an identity column, or one whose own or domain default calls a volatile function.

**Test.** `UpsertTest.assignsSequenceValuesInRecordOrder`.

**Cost.** Such a table gets the [slower statement for each row](../docs/connectors.md#postgresql).
