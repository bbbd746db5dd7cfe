# `withTimeFormat(ISO_INSTANT)` rejected every row

- **Found by** an independent test of the connectors (a model), from reading the code.
- **How it showed.** Each time was malformed.
- **Cause.** That formatter yields an instant without a date, which the parser required.
- **Fix.** Such a result is converted directly.
- **Test.** `CsvTimeTest.readsAFormatThatYieldsOnlyAnInstant`.
- **Cost.** None.
