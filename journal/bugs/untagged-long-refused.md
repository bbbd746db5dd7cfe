# A staged `long` timestamp of 0.2.0 is refused after an update to `int`

- **Found by** an independent review of the connector fixes (a model).
- **Symptom.** 0.2.0 stages `1799107200000` for a PostgreSQL timestamp column. After the upgrade, an update changes the component to an `int` date before the row is published. Each attempt fails with SQLSTATE 22008, and the status offers `divert-record` for a valid row. 0.2.0 has the bug too.
- **Cause.** `TableColumn.takesEpochMillis` uses the current `int` type for a row without type tags, although a number outside the `int` range must have been a `long`.
- **Fix.** `RowConverter` reads a number of 11 or more digits for such a column as epoch milliseconds.
- **Test.** `StagedTimeTest.convertsANumberOfAnEarlierReleaseByItsDigits`.
- **Cost.** One more pattern match for each `int` date; not measured.
