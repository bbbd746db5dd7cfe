# A further CSV header was misread if the record type had an optional column

- **Found by** an independent test of recent fixes (a model).
- **Symptom.** `shop,discount` followed `shop,amount,note`, and discounts were published as amounts.
- **Cause.** [The rule for two columns](csv-partial-header-wrong-column.md) counted the optional ones too.
- **Fix.** It also applies to two required columns, under [the same conditions](csv-total-row-stops-job.md).
- **Test.** `AmbiguousCsvTest.failsAtAFurtherHeaderWithOneOfTwoRequiredColumns`.
- **Cost.** A malformed row such as `Amount,unknown` stops such a job too.
