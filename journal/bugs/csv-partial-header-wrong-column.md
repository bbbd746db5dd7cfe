# Rows after a further CSV header without a required column were misread

- **Found by** an independent test of the connectors (a model).
- **Symptom.** `meter,time,voltage` followed `meter,time,energy`, and voltages were published as energy.
- **Cause.** Only a row with all required names counted as a further header. Another was one reject.
- **Fix.** The job also stops at a row that is no record, has no number, names two columns or one of only two, and has another name in a column's position.
- **Test.** `AmbiguousCsvTest.failsAtAFurtherHeaderWithOtherPositions`.
- **Cost.** Each cell's first characters are compared with all column names instead of one; not measured.
