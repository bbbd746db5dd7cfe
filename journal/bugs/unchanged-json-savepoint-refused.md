# A savepoint of 0.2.0 was refused for an unchanged JSON Lines sink

- **Found by** an independent test of [an earlier fix](earlier-savepoint-shifts-csv-columns.md) (a model).
- **Symptom.** A new cluster refused a savepoint with JSON rows behind a temporal join, because it did not name their columns.
- **Cause.** `SinkBuffers` assumed that rows depend on any chunk header that is not empty. That of a file sink is never empty.
- **Fix.** A JSON Lines sink declares `Sink.getRecordPrefix`, and `SinkBuffers` accepts the savepoint if every held row starts with it. CSV rows are still refused for that sink.
- **Test.** `SinkBuffersUpdateTest.acceptsAnUnknownHeaderOnlyForRowsWithTheRecordPrefix`.
- **Cost.** The coordinator reads the held rows of such a savepoint, which was not measured.
