# After an update, a PostgreSQL upsert ended on an old value

- **Found by** an independent test (a model).
- **How it showed.** An update listed the key columns in another order, or made one an enum, while a shard had a backlog. The key's next row overtook that backlog. By the code, `--allow-dropped-output` did the same for a change to or from the first shard.
- **Cause.** The sink's hash depends on the order and the types of its key components, and the plan recorded neither. The option skipped every wait for a publication.
- **Fix.** A sink describes its hash (`Sink.describeHash`), and the plan stores that. An update that changes it or the routing waits until all output is published, and is refused if that fails, whatever its options. Behind a temporal join it is always refused, since a shard's reorder buffer can hold records across the update.
- **Rejected.** A hash of the column values in name order would itself move the keys of running jobs at the upgrade.
- **Test.** `SinkProgressSimulationTest.refusesAnUpdateThatConflictsWithUnpublishedOutput`, `SinkKeyUpdateTest` and `StoredValueTest.describesWhatAnUpdateMustNotChangeWithUnpublishedRows`.
- **Cost.** Further entries in the plan, which are derived from the stored JAR for an older one. A change of the key behind a join needs a new sink id.
