# A CSV title is read as the header of a type with one required column

- **Found by** an independent review of the connector fixes (a model).
- **Symptom.** For `(String meter, @Nullable String note)`, the lines `Meter;;`, `No;Meter;Value` and `1;M1;5` give the meters `No` and `1`, without a reject. After the title `Meter`, the lines `meter;value` and `M1;5` become one value each. In a comma-delimited file, the further header `meter;note;Time, UTC` and its rows are read as records. 0.2.0 misreads all three too.
- **Cause.** `CsvHeader` prefers a later row to the title only if that row matches two components. Its check for a changed delimiter skips a row that contains the first delimiter.
- **Fix.** A single name is a title if the next row has the required names and any further one. A row that starts with a number in an unnamed column stays a record. The check for a changed delimiter also covers a row whose first cell contains another one.
- **No fix is possible** for `Time, UTC;meter;note`, whose first name contains the first delimiter. It has the shape of the valid record `M1,a;meter;note`, which `readsAValueThatListsTheColumnNames` requires. The expected failure is `failsAtAFurtherHeaderWhoseFirstNameContainsTheFirstDelimiter`.
- **Cost.** In a file of one column, an unquoted first value such as `meter;x` [is refused](csv-first-row-taken-for-header.md).
- **Test.** `AmbiguousCsvTest.skipsATitleThatNamesTheOnlyMatchedColumn`, `findsTheDelimiterOfAHeaderWithOneRequiredColumn` and `failsAtAFurtherHeaderWithAnotherDelimiter`
- **Closed** by [the CSV rules](../csv-rules.md), which replace the fix and its tests: a later row with a column name as a cell, under any delimiter, stops the job.
