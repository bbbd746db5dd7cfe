# A CSV file with semicolons or tabs was split at commas

- **Found by** an independent test of the connectors (a model).
- **Symptom.** With one required column, the header `#;Meter` or the title `Meter;;;` made whole lines its values.
- **Cause.** Names match without their punctuation, so the unsplit line matched too, and a tie kept the comma.
- **Fix.** A tie goes to the delimiter that leaves no other one in a matched name, and then to one that splits the row. A single name directly above a further header is a title. A further header with another delimiter fails the job if its rows could pass as records.
- **Rejected.** Taking the best of the first 100 rows as the header would skip the first of two concatenated files.
- **Test.** `AmbiguousCsvTest.findsTheDelimiterOfAHeaderWithOneRequiredColumn` and `failsAtAFurtherHeaderWithAnotherDelimiter`
- **Cost.** A row of one cell is split again at each other delimiter that it contains.
