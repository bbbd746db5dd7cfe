# PostgreSQL refused or misread a `double` for `interval` and `money`

- **Found by** an independent test of the connectors (a model). The author of the fix (a model) found the wrong amounts.
- **Symptom.** A duration of 0.0005 s or an amount of 12500000.5 stopped the job as a refused row. With `lc_monetary=de_DE`, the amount -12.5 was stored as -125.
- **Cause.** These types parse the JSON number's text. They take no exponent, and `money` takes the locale's separators.
- **Fix.** `RowConverter` writes plain decimals for them, with the separator that the catalog query reads from the server.
- **Test.** `ScalarValueTest.storesADoubleOfAnyMagnitudeAsAnInterval` and `storesADoubleAsMoneyInAnyLocale`.
- **Cost.** The writer parses each row of a table with such a column; not measured.
