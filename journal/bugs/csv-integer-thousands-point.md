# `1.000` in an integer column was read as 1

- **Found by** an independent test of the connectors (a model), from reading the code.
- **How it showed.** In a file with commas or tabs, a thousand became one without a reject.
- **Cause.** Such files prefer the point as the decimal separator, also for integers.
- **Fix.** For an integer, a number that fits both separators is ambiguous.
- **Test.** `AmbiguousCsvTest.rejectsAnIntegerWhosePointMaySeparateThousands`.
- **Cost.** Integers that are written with three zero decimals need `withDecimalSeparator('.')`.
