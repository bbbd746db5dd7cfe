# A CSV record whose values named the columns stopped the job

- **Found by** an independent test of the connectors (a model).
- **How it showed.** Under the header `id,field,value`, the row `7,value,field` failed each attempt. Release 0.2.0 read it as a record.
- **Cause.** [The check for a further header](csv-concatenated-column-order.md) looked only at the cells that name a column.
- **Fix.** A valid record with a number, date or time in any cell is no header, unless the file's own header has such a name.
- **No fix is possible** for a row of only text, such as `label,field,value` under `field,value,note`. The same bytes are two concatenated exports, whose later rows would be read with swapped values. The job stops at that line and names both repairs. The expected failure is `readsARowOfTextThatNamesTheColumns`.
- **Test.** `AmbiguousCsvTest.readsARowThatNamesTheColumnsAndHasANumber` and `failsAtAFurtherHeaderOfAFileWithNumericColumnNames`.
- **Cost.** A further header with a bare number as a column name is missed if the first has none and all its other names are valid values.
- **Closed** by [the CSV rules](../csv-rules.md), which replace the fix and its tests: the message names `withSingleHeader()`, under which the row is a record.
