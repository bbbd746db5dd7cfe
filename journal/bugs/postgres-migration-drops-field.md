# A field that was renamed during a publication was stored as NULL

- **Found by** an independent review of the fix for nested PostgreSQL types (a model).
- **How it showed.** A migration renamed a composite type's field in a transaction of 4 s. On a table with a trigger, 200 of 200 rows lost that field's value. The new test showed the same for any table under `serializable` isolation.
- **Cause.** The description was compared before the conversion waited for the type's lock, or in a snapshot from before that wait.
- **Fix.** A transaction on a table with a composite type compares the types again after its inserts, in the same request, and aborts if they differ. Field names come from the catalog cache, which the conversion also reads, and not from the snapshot.
- **Rejected.** A conversion of no rows before the comparison waits for a running migration, but does not renew a `serializable` snapshot. A comparison in the worker needs a second request, so a paused worker would hold locks.
- **Test.** `StoredValueTest.refusesRowsAfterAFieldRenameThatAPublicationWaitsFor`.
- **Cost.** A second catalog query in each such transaction.
