# A malformed CSV row stopped a job whose record type has two columns

- **Found by** an independent test of recent fixes (a model). It was a regression of [an earlier fix](csv-partial-header-wrong-column.md).
- **Symptom.** Under the header `shop,total`, the row `Total,$1.50` stopped the job as a further header.
- **Cause.** One of two column names sufficed, in any spelling and position.
- **Fix.** Neither column's cell may be empty. One must equal the header's cell exactly, or both must have the form of a name.
- **Rejected.** Requiring the exact cell would misread the rows after `Shop,Discount`.
- **Test.** `AmbiguousCsvTest.rejectsAMalformedRowWithOneOfTwoColumnNames`.
- **Cost.** `Total,unknown` cannot be told from a header, and still stops the job. `Shop,EUR/kg` cannot be told from `Shop,n/a`, so it is one reject, and the rows after it are read as before it.
- **Open.** `rejectsAMalformedRowOfAColumnNameAndAWord` and `failsAtAFurtherHeaderWithARespelledNameAndAUnit` are the expected failures of these two cases. Likewise, the header `,shop` looks like the row `Total,`: `failsAtAFurtherHeaderWithAnUnnamedColumn`.
- **Closed** by [the CSV rules](../csv-rules.md), which replace the fix and its tests: each such row stops the job, and the message names `withSingleHeader()`, under which it is a reject.
