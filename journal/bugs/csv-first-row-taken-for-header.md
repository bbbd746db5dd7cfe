# The first record of a CSV file with one column became its header

- **Found by** an independent review of the file fixes (a model).
- **Symptom.** The lines `word`, `Office|Word|2021` and `Office|Excel|2021` gave only `Excel`, without a reject. `,word`, `a,word` and `b,x` lost the first record. 0.2.0 did not have this bug.
- **Cause.** [The rule for titles](csv-title-selects-wrong-column.md) accepted one matching name at any delimiter, even in a valid record.
- **Fix.** The file is refused if that row matches one text column and is also a record. The error names the edit for each reading. No rule can choose: `Meter`, `meter;value` and `M1;5` have the same shape and start with a title, which 0.2.0 misread.
- **Test.** `AmbiguousCsvTest.refusesASecondRowThatCanBeTheHeaderOrARecord` and `readsASecondRowThatHasOneReading`
- **Cost.** Both kinds of file need that edit, and a job that has already read the row then needs `set-position`.
