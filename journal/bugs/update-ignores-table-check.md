# An update took a table's refusal for an outage

- **Found by** an independent test of the connectors (a model).
- **Symptom.** An update changed the component of a `bigint` column to `double`, and was accepted. Its rows blocked the sink, also after a rollback.
- **Cause.** The planner ignores a failed check of an unchanged sink, and compared only the names of the fields.
- **Fix.** The plan stores `Sink.listFieldTypes`, and other types need a successful check. An unchanged job still resumes during an outage, or if an earlier release accepted types that the check now refuses.
- **Tests.** `SinkBuffersUpdateTest.ignoresAFailedCheckOnlyForUnchangedFieldTypes` and `UpsertTest.describesTheTypesOfNestedComponentsWithoutTheirClassNames`.
- **Cost.** An update that changes a component's type is refused while the destination is down.
