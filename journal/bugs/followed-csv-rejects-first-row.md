# A followed CSV file's valid first row was rejected

- **Found by** an independent review of [the check for an extra cell](csv-extra-cell-accepted.md) (a model).
- **How it showed.** `1000,f1,open,` under `time,feeder,status` was a reject if it arrived alone, and a record if the next row came with it.
- **Cause.** It counted as the file's only row, for which two joined text cells are a second reading.
- **Fix.** That rule applies only to a complete file. A first row with a possibly split number, such as `Turku,1,234.50,`, is still a reject if it arrives alone.
- **Test.** `AmbiguousCsvTest.followsAFileWhoseFirstRowOfTextEndsInADelimiter`.
- **Cost.** An unquoted delimiter in a text of such a first row is accepted, as it is when most rows have one.
