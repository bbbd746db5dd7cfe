# Two regions raced to create `weir_progress`

- **Found by** an independent check of recorded histories (a model).
- **How it showed.** 11 of 15 first submissions to a schema failed with a duplicate key in `pg_type`.
- **Cause.** Regions are planned concurrently, and `CREATE TABLE IF NOT EXISTS` fails if another transaction creates the table meanwhile.
- **Fix.** A failed creation is ignored if the table exists afterwards.
- **Test.** `TableErrorTest.acceptsAConcurrentCreationOfTheProgressTable`.
- **Cost.** None.
