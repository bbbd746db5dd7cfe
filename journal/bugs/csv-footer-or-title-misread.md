# A CSV footer is a record, or a malformed record a title

- **Found by** the project's own list of assumptions.
- **Symptom.** Under `shop,amount`, the footer `Total,1.5` is a record. Above that header, `Oslo,n/a` vanishes without a reject.
- **No fix is possible from the file.** The first equals a file with a shop named `Total`, and the second has the form of the title `By,ACME`.
- **Failed attempt.** Refusing each row above the header that fills all required columns [refused ordinary titles](csv-bad-row-above-header-dropped.md), and was withdrawn.
- **Avoid it** with a filter for the footer, and with `withTitleRowCount`.
- **Test.** Two expected failures in `CsvTitleTest`.
