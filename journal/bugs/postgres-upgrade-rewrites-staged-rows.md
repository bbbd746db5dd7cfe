# An update erased the values of committed PostgreSQL rows

- **Found by** independent tests of the connectors and of operations (models); the second case was `postgres-renamed-column`.
- **How it showed.** An update changed the sink's record type while committed rows were unpublished. Those rows arrived with NULL in the old and the new columns, without an error.
- **Cause.** A chunk holds JSON objects, and the writer read them with the columns of the current type. `json_to_recordset` ignores other fields, and gives NULL for absent ones.
- **Fix.** The writer takes the columns from each row's own fields (`StagedRow`), and converts times by the value's JSON type. Rows of several types in one chunk become several statements of one transaction. The plan stores a sink's columns, and an update is refused while unpublished rows have one that the table lacks. If a row's column disappears later, the row is refused by name, and is published once the column is added or renamed back, or it is diverted.
- **Rejected.** Column names in the chunk's header: stored chunks lack them, and a shard packs restored channel records together with new ones. Matching a missing column to an added one: a dropped and an added column look like a renamed one, and may have another unit.
- **Test.** `StoredValueTest.publishesRowsOfAnEarlierRecordTypeWithTheirOwnColumns`, `givesEarlierRowsTheDefaultOfAnAddedKeyColumn` and `refusesEarlierRowsUntilTheirRenamedColumnExists`; `SinkProgressSimulationTest.refusesAnUpdateThatConflictsWithUnpublishedOutput`.
- **Cost.** One scan of each chunk in the worker. No format changes.
