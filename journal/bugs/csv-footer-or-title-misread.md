# A CSV footer is a record, or a malformed record a title

- **Found by** the project's own list of assumptions.
- **Symptom.** Under `shop,amount`, the footer `Total,1.5` is a record. Above that header, `Oslo,n/a` vanishes without a reject. Under `shop,count,amount`, the further header `shop,2026,2027` is a record, and its rows keep the first layout.
- **No fix is possible from the file.** The first equals a file with a shop named `Total`, the second has the form of the title `By,ACME`, and the third equals a file with a shop named `shop`.
- **Failed attempt.** Refusing each row above the header that fills all required columns [refused ordinary titles](csv-bad-row-above-header-dropped.md), and was withdrawn.
- **Avoid it** with a filter for the footer, and with `withTitleRowCount`.
- **Test.** Two expected failures in `CsvTitleTest`, and one in `AmbiguousCsvTest`.
