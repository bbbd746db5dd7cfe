# `preferQueryMode=simple` lost all rows of a table with a trigger

- **Found by** an independent test of the connectors (a model).
- **How it showed.** The job finished with advanced progress and an empty table.
- **Cause.** The row loop's two statements relied on the driver's implicit transaction. In simple mode each committed alone, so the setting that carries the rows was gone when the loop ran.
- **Fix.** Every transaction has `BEGIN` and `COMMIT`. In simple mode the writer waits for each answer. The sink overrides `autosave`, which could commit a failed transaction, and now also `prepareThreshold=-1`, which used named statements behind a pooler.
- **Test.** `StoredValueTest.commitsRowsAndProgressTogetherWithDriverParameters` and `TableErrorTest.usesNoNamedStatementBehindAPooler`.
- **Cost.** Three round trips for each transaction in simple mode, where a paused worker can hold its locks for 30 s.
