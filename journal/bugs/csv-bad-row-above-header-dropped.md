# A CSV row with a bad cell vanishes above the header

- **Found by** independent testing of c5f77139. It was listed as an assumption.
- **Symptom.** After `sort`, a row with `n/a` for a number was above the header. The job had neither a record nor a reject for it.
- **Cause.** Only a row that decoded completely refused the file. Any other was a title.
- **Fix.** A row that fills several columns also refuses it, if one of them has a valid value that is no string.
- **Withdrawn.** Also refusing a row that fills all required columns. It refused ordinary titles that 0.4.0 skips, such as `By,ACME` above two columns.
- **Test.** `CsvTitleTest`.
- **Cost.** A title with such a value in its column's position needs `withTitleRowCount`.
- **Limit.** `Oslo,n/a` above `shop,amount` is still a title: like `By,ACME`, it has no value of a record but a string.
