# A map for an interval field stopped its job after a restart

- **Found by** an independent review of the fix for nested PostgreSQL types (a model).
- **How it showed.** A `Map<String, Long>` for a composite type with an `interval` field was written as seconds until the first restart, and then each row was refused.
- **Cause.** The check of units skipped maps, so the writer's id recorded no such component, and its successor refused their values.
- **Fix.** The check follows a map's value type into each field. A running job continues, and a new one is refused at submission, as for a record.
- **Test.** `StoredValueTest.continuesAnAcceptedJobThatWritesSecondsInAMap`.
- **Cost.** The submission is also refused if the map never has that key. `interval second` is accepted.
