# A CSV row with a bad cell vanishes above the header

- **Found by** independent testing of c5f77139. It was listed as an assumption.
- **Symptom.** After `sort`, a row with `n/a` for a number was above the header. The job had neither a record nor a reject for it.
- **Cause.** Only a row that decoded completely refused the file. Any other was a title.
- **Fix.** A row that fills several columns also refuses it, if it has one valid value that is no string, or the header's cells with all required ones filled.
- **Test.** `CsvTitleTest`. `AmbiguousCsvTest` expected `Region,north,` to be a title above `shop,amount,note`. That is the row `Oslo,n/a,`, which it now expects to be refused.
- **Cost.** Such a title needs `withTitleRowCount`.
- **Limit.** `Oslo,,` or a short `Oslo,n/a` is still a title: it has no value of a record but a string, like `Sales,,` and `By,ACME`.
