# Valid CSV rows above the first header vanished

- **Found by** an independent test of the connectors (a model).
- **Symptom.** A rotated file began with 90 rows and then had a header. The job finished without those rows, and without a reject.
- **Cause.** Everything above the header counted as a title.
- **Fix.** If most of those rows have the header's cell count and are valid records with a number, all of them are rejects.
- **Rejected.** Reading them as records: their columns may have another order.
- **Test.** `AmbiguousCsvTest.rejectsRecordsAboveTheHeader`.
- **Cost.** A title that is such a record is a reject too.
- **Open.** Rows of only text are still dropped: `CsvTitleTest` is an expected failure. An attempt also counted each valid record that fills the header's width.
  It reported those rows, but `Oslo,open` has the same form as the title `Customer,ACME`, whose reject would fail a correct job. It was withdrawn.
- **Closed** by [the CSV rules](../csv-rules.md), which replace the fix and its tests: a row above the header that decodes as a record refuses the file, and the message names `withTitleRowCount`.
