# A sink that is added again overwrites its diverted records

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A sink diverted a record, was removed, and was added again for another table. Its next diverted record replaced the first.

**Cause.** The object's name had only the sink's id, shard and sequence, and the sequence starts again at a destination without progress.

**Fix.** The name also has a digest of the records' contents.

**Cost.** If an interrupted publication is repeated with other refused records, or across the upgrade from 0.2.0, both objects remain, and can list the same record.

**Test.** `DivertedRecordsTest`.
