# An unlogged table lost published rows unnoticed

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A crash of PostgreSQL emptied the table and kept `weir_progress`, so the job continued after a gap.
- **Cause.** The sink assumed that rows and progress are equally durable. A foreign table breaks the same assumption, since it commits in another database.
- **Fix.** A table, partition or view's table that is unlogged or foreign is refused at submission, and so is such an inheritance child of a table with a trigger, which may route rows to it. If it becomes so later, the job fails before its next transaction and keeps its rows.
- **Rejected.** An unlogged progress table would only report the loss, after the input was acknowledged.
- **Test.** `TableErrorTest.refusesATableThatCannotKeepAnyRow` and `StoredValueTest.stopsPublishingWhileTheTableIsUnlogged`.
- **Cost.** A job with such a table needs `ALTER TABLE ... SET LOGGED`, or the URL of the foreign server.
