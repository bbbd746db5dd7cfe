# An altered PostgreSQL type dropped or changed values

- **Found by** an independent test of the connectors (a model).
- **How it showed.** After `ALTER TYPE ... RENAME ATTRIBUTE`, a component was stored as NULL. After a `bigint` column became `interval`, 1500 was stored as 25 minutes.
- **Cause.** Both checks ran only at planning, and the table's description omitted nested types.
- **Fix.** The description has all nested types. `RowConverter` refuses a row with a value that has no field. A writer checks interval units when it opens and after each alteration, and the converter does so for rows from before an update.
- **Rejected.** Repeating the whole check in the writer would stop a job of 0.2.0 that writes seconds. Comparing only in memory would forget the alteration at the restart that the failure causes. So the writer's id stores the count of such components, which may not rise (`WriterId`).
- **Test.** `StoredValueTest.refusesRowsWhileACompositeFieldIsRenamed`, `stopsPublishingWhileAnAlteredColumnHasNoUnit` and `continuesAJobOfAnEarlierReleaseThatWritesSeconds`.
- **Cost.** Each transaction also reads the columns' types, and each claim reads the progress twice.
- **Not covered.** An interval of a job from 0.2.0 that [loses its unit before this release first claims the shard](interval-altered-before-first-claim.md). A rename during a publication has [its own fix](postgres-migration-drops-field.md).
