# A PostgreSQL writer kept converting to a column's former type

- **Found by** an independent test of the connectors (a model).
- **How it showed.** After `numeric(10,2)` was widened while the job ran, 0.0049 was stored as 0.0000. A trigger that was added to an upsert's table saw only the last row of each key.
- **Cause.** The writer read the catalog once for each connection, and wrote the types into its statement.
- **Fix.** Each transaction locks the table in the mode of an insert, and advances the progress only if the catalog query still returns the text that the statement was built from. If it does not, or the statement fails, the writer reads the catalog again and repeats the transaction.
- **Rejected.** A check before the transaction misses an `ALTER TABLE` that the insert waits for. So does a check without the lock under `serializable`, whose snapshot precedes the wait.
- **Test.** `StoredValueTest.followsAlterationsWhileTheWriterIsOpen` and `followsAnAlterationThatAPublicationWaitsFor`.
- **Cost.** One catalog query in each transaction, within the same request. In single runs of `EXPLAIN ANALYZE` on PostgreSQL 15 it took 1 ms for a plain table, and 51 ms for one with 1,000 partitions.
