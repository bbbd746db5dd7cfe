# An added CSV column shifted the values of buffered rows

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** Four-column rows appeared below the five-column header.
- **Cause.** A sink's reorder buffer holds rows that the old code has encoded, and the new code packed them under its header.
- **Fix.** The plan keeps each sink's chunk headers (`ChunkBuilder.getHeader`). A restore marks the buffered rows with the index of their header, and the shard packs them under it.
  Rows in channels have no such mark, so a failing job cannot change a header. A plan of an earlier release gets its entries from its stored JAR before an update.
  A sink that had become unkeyed also read its buffered rows as chunks, and no longer does.
- **Rejected.** Declaring the buffer's record type, and refusing changes: behind a join the buffer is rarely empty, and a default value would not move the columns.
- **Test.** `RetainedRecordsUpdateTest.publishesBufferedRowsUnderTheirOwnHeader` and `refusesAnotherHeaderWhileChannelsMayHoldRows`
- **Cost.** Old and new rows can alternate until the buffer has emptied, and each change starts a segment. Plans have further entries in an unchanged format.
