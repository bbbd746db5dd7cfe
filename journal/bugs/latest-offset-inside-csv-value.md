# `set-position --offset latest` continued inside a quoted CSV value

- **Found by** an independent test of the connectors (a model), as a lead.
- **Symptom.** A followed file ended in the middle of a value with line breaks. After the repair, the value's remaining lines were read as records.
- **Cause.** `latest` was the offset after the last line break.
- **Fix.** `Source.findRecordBoundary` moves it to the start of the incomplete row. A numeric offset may still lie behind that, to skip a quote that is never closed.
- **Test.** `ChangedFileTest.resolvesTheLatestOffsetToTheStartOfAnIncompleteRow`
- **Cost.** The repair parses the last 32 MiB of each followed file. It stops at a stray quote in the last 16 MiB, for which `job status` names the offset to continue at.
