# `1 234,567` was rejected as ambiguous

- **Found by** an independent test of the connectors (a model).
- **Symptom.** The manual lists `1 234,5`, but the same number with three decimals was a reject.
- **Cause.** One number could use several grouping separators, so 1234567 was a second reading.
- **Fix.** All groups of a number have the same separator.
- **Test.** `AmbiguousCsvTest.readsThreeDecimalsAfterAnotherGroupingSeparator`
- **Cost.** With `withDecimalSeparator('.')`, `1 234,567` is a reject. It was read as 1234567.
