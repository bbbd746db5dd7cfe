# `skip-record` does not pass a record that waits for its schema

**Found by** independent testing of c5f77139.

**Symptom.** For a stray record with an unknown schema id, the repair was `APPLIED`, and the source still waited.

**Cause.** The runtime drops a record when the reader emits it, and the reader waited for the schema before that.

**Fix.** `PreparingCursor` asks `SourceOutput.isSkippedRecord` before it waits.

**Test.** `WholeRecordTest.keepsAValidPositionWhileARecordWaitsForItsSchema`.

**Cost.** One lookup when a record would wait.
