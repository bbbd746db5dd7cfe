# `1.234` among decimal commas was read as a fraction

- **Found by** an independent test of the connectors (a model).
- **Symptom.** In a file with tabs, `1.234` between `1.234,5` and `2,5` became 1.234, without a reject.
- **Cause.** Only the delimiter decided whether the point is preferred.
- **Fix.** The value is also ambiguous if the `double` columns of the first 200 rows have more decimal commas than points. In a followed file, the rows that exist when the value is read decide.
- **Rejected.** Requiring `withDecimalSeparator` for all files with tabs would reject valid values with three decimals.
- **Test.** `AmbiguousCsvTest.rejectsAnAmbiguousPointInAFileWithDecimalCommas`
- **Cost.** Those values are parsed again when a file is opened, and when the first 128 KiB of a followed one grow.
