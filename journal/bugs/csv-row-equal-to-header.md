# A CSV row that equals the header disappeared

- **Found by** an independent test of the connectors (a model).
- **How it showed.** Of 5 values in the column `word`, the two that were `word` gave neither a record nor a reject. A row of `""` vanished likewise.
- **Cause.** Each such row was taken for the header of a concatenated file, or for an empty row.
- **Fix.** A repeated header is skipped only if it is no valid record, and is a reject otherwise. A row of quoted empty values is a record if it is valid.
- **Rejected.** Accepting the row would turn the headers of such files into records.
- **Test.** `AmbiguousCsvTest.rejectsARepeatedHeaderOnlyIfItCanBeARecord` and `readsAQuotedEmptyValueAsARecord`.
- **Cost.** Concatenated files whose columns are all strings give one reject for each further header.
