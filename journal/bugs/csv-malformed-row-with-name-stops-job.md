# A malformed CSV row with a column name stopped the job

- **Found by** independent testing of c5f77139.
- **Symptom.** Under `shop,count,amount`, the row `Oslo,1,amount` stopped the job as a further header.
- **Cause.** A number showed that a row is no header only if the whole row was valid.
- **Fix.** A row with one column name is no header if a column of numbers or times has a valid value, and the header has no such name.
- **No fix is possible** without that value: `Total,unknown` under `shop,total` equals a further header, whose rows would be misread. It stops the job, and the message names `withSingleHeader()`.
- **Test.** `AmbiguousCsvTest.rejectsAMalformedRowWithOneColumnNameAndANumber`.
- **Cost.** The further header `shop,2027,Total` is one reject instead of a stop, and its rows are read with the first layout. `shop,2026,2027` was already read as a record.
