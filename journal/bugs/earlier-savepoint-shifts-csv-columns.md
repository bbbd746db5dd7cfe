# A savepoint of 0.2.0 published held rows under another CSV header

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A savepoint with rows behind a temporal join was restored with other columns. 20 of 80 rows had their values in the wrong columns.
- **Cause.** Its plan names no header, and `ChunkHeaders` took that for an unchanged one.
- **Fix.** The rows do not name their columns, and the savepoint lacks the JAR. So `SinkBuffers` refuses the restore if a sink with a header holds rows, unless the cluster can describe the plan. With `--allow-partial-results`, the operator declares that the columns are unchanged.
- **Test.** `SinkBuffersUpdateTest.refusesHeldRowsWithAnUnknownHeader`.
- **Cost.** A restore with unchanged columns needs that option too.
- **Closed** by [the rule for missing evidence](../update-evidence.md): the previous code gives the header, so neither an option nor a record prefix is needed.
