# CSV rows that end in a delimiter and have one padded text value are rejected

- **Found by** an independent review of the file fixes (a model).
- **Symptom.** Under the header `amount,shop,note`, the rows `15,Oslo, paid,` and `25,Turku, open,` are rejects. 0.2.0 read them.
- **Cause.** `TrailingCells.hasMixedSpacing` takes them for [an unquoted delimiter in text](csv-extra-cell-accepted.md).
- **No fix is possible.** A writer that does not quote produces the same bytes for the shops `Oslo, paid` and `Turku, open` without notes. A rule that accepts one file shifts the values of the other without an error, so both stay rejects. A delimiter at the header's end resolves it.
- **Test.** `AmbiguousCsvTest.readsRowsWithOnePaddedValueThatEndInADelimiter`, an expected failure. `rejectsRowsWithAnUnquotedDelimiterBeforeASpace` requires the opposite for the same shape.
- **Closed** by [the CSV rules](../csv-rules.md), which replace the fix and its tests: the reject names `withTrailingDelimiter()`, under which these rows are read.
