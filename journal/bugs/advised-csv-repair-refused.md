# The advised repair of a further CSV header fails as a truncation

- **Found by** an independent review of the connector fixes (a model).
- **Symptom.** The error for a further header says "move it and its rows to a file of their own". After that, the job fails with "was truncated" until `accept-log`, which the second error names. 0.2.0 does not fail at a further header.
- **Cause.** `ContentValidator.checkEnd` compares with the size that a failing attempt has checkpointed, and the advice in `CsvParser.parseBlock` omits `accept-log`.
- **Fix.** The advice includes `accept-log`. It proposes a new file only for a followed directory, since no other source would read it.
- **Rejected.** Accepting a truncation at a further header would let a `readOnce` job finish without the moved rows, and without an error.
- **Test.** `ChangedInputTest.acceptsTheAdvisedRepairOfAFurtherCsvHeader` moves the rows, runs `accept-log`, and requires each row once. `ChangedFileTest.requiresAcceptLogAfterAFurtherCsvHeaderWasMoved` covers the reader.
- **Cost.** The repair takes one more command.
