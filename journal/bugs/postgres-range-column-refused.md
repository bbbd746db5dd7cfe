# A list for a range column was refused

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A job that wrote two-element lists to an `int8range` ran on 0.2.0, and no longer passed the submission.
- **Cause.** The [check of types](postgres-submission-check.md) took the refusal of a list with one element as proof that no list fits.
- **Fix.** It judges no list for a range or a geometric type.
- **Test.** `TableErrorTest.acceptsATypeThatTakesOnlyListsOfOneLength`.
- **Cost.** A list that does not fit such a column is a refused row.
