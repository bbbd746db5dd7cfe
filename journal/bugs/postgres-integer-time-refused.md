# Integers that PostgreSQL reads as a time or as labels were refused

- **Found by** an independent test of the connectors (a model). It was a regression of [the check of types](postgres-submission-check.md).
- **Symptom.** A job that wrote the `int` 123000 to a `time`, or a list of integers to an array of an enum, ran on 0.2.0 and no longer passed the submission.
- **Cause.** The refusal of the samples 1 and 20270104 counted as proof that no value fits.
- **Fix.** An `int` has a sample for a time, and a list for an array of an enum is judged by no sample.
- **Kept.** A `long` for a `date`, `time` or `macaddr` is still refused at the submission, although 0.2.0 stored 20270104 as a date. Its manual described a `long` only as epoch milliseconds, with which a `date` refuses each row after its commit. The changelog has the upgrade step.
- **Test.** `TableErrorTest.acceptsIntegersForATimeAndForNumericLabels`.
- **Cost.** Up to two more requests for a column at the submission.
