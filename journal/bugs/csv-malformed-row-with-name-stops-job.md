# A malformed CSV row with a column name stops the job

- **Found by** independent testing of c5f77139.
- **Symptom.** Under `shop,count,amount`, the row `Oslo,1,amount` stops the job as a further header.
- **Cause.** A number shows that a row is no header only if the whole row is valid.
- **Failed attempt.** A reject for each row with one column name and a valid number [misread the rows below such a header](csv-header-with-number-misread.md).
- **No fix is possible from the file.** Any text can be a column's name, so each such row equals a further header.
- **Avoid it** with `withSingleHeader()`, or drop the row with `skip-record`. The message names both.
- **Test.** `AmbiguousCsvTest.rejectsAMalformedRowWithAColumnName`, an expected failure.
