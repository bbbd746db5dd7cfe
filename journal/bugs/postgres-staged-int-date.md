# An update turned committed `int` dates into times on 1970-01-01

- **Found by** an independent test of the connectors (a model).
- **Symptom.** An unpublished `20270105` for a timestamp column was stored as `1970-01-01 05:37:50.105` after an update changed its `int` component to `long` or `String`, or removed it.
- **Cause.** JSON does not tell an `int` from a `long`, and `TableColumn` chose the conversion by the current record type.
- **Fix.** Each staged row ends with a type tag for each field, which decides the conversion. The tags are JSON whitespace, so the format's version stays. A row of 0.2.0 or earlier has none. If its component is no longer an integer, a number in the form `YYYYMMDD` is a date, and any other is epoch milliseconds.
- **Rejected.** Types in the chunk's header: a shard packs restored channel records together with new ones. Deciding by the digits alone would alter a `long` of early January 1970 without any update.
- **Open.** Neither the rows nor the plans of earlier releases store the type. Their `int` date is still misread if the component becomes a `long` before the row is published. So is a `long` of at most 8 digits that looks like a date, if its component changes. Let the upgraded job publish its rows before such an update.
  No writer can be right for both: the `int` 20270105 and the `long` 20270105 have the same staged bytes and the same plan in 0.2.0, and a savepoint has no code. Refusing that row would stop an unchanged job. A cluster that still has the former JAR could derive the type with `Sink.listFieldTypes`, and publish those rows before the update. The plans of 0.2.0 and earlier lack that list, so `RegionChange.findConflict` would need it from the former JAR. That was not attempted.
- **Test.** `StagedTimeTest`.
- **Cost.** One staged byte for each column of a row. Throughput was not measured.
- **Closed** by [the rule for missing evidence](../update-evidence.md): the previous code gives the types, and their change is refused while rows remain. The test is `SinkBuffersUpdateTest.changesAFieldTypeOnlyOnceTheRowsOfAnEarlierReleaseArePublished`.
