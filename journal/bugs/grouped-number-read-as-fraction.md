# `1.234` for 1234 is read as a fraction

- **Found by** a review of the assumptions of c5f77139. **Open.**
- **Symptom.** In a comma-delimited file without an earlier decimal comma, a `double` gets 1.234. A later decimal comma stops the job, after the wrong value was published.
- **Cause.** The file equals an English one with three decimals. [The same holds](../csv-rules.md#what-cannot-be-detected) for a part with both separators, and for a day number or seconds in a `long`.
- **Attempt.** Without the expectation of a point, the number is a reject until `withDecimalSeparator` is set. But that also rejects the rows of each correct file that starts with such numbers, as meter readings with three decimals do: 6 of the 19 cases of `CsvNumberTest` failed. It was undone. Looking ahead for a decimal comma was not built: it misses a file of whole numbers, and makes a growing file's result depend on its appends.
- **Test.** `CsvNumberTest.readsNoGroupedNumberAsAFraction` is an expected failure.
