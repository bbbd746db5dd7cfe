# Rows after a further header with semicolons were split at their decimal comma

- **Found by** an independent test of the connectors (a model).
- **Symptom.** Under `shop,amount`, the further header `shop;amount` was one reject, and `Berlin;12,50` became the shop `Berlin;12` with the amount 50.
- **Cause.** The check for a changed delimiter applied only if one cell could be a record. It assumed that the later rows lack the first delimiter.
- **Fix.** It also applies to each row that is no valid record.
- **Test.** `AmbiguousCsvTest.failsAtAFurtherHeaderWhoseRowsWouldBeSplitAtADecimalComma`.
- **Cost.** Such a header now stops the job also where all its rows would have been rejects.
