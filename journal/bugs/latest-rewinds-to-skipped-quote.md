# `set-position --offset latest` moved back to a skipped quote

- **Found by** an independent review of the file fixes (a model).
- **Symptom.** An operator skipped a stray quote in a followed CSV file, and later skipped a backlog. The job stalled at that quote, and then published the rows after it again.
- **Cause.** [The search for an incomplete row](latest-offset-inside-csv-value.md) ignored the partition's position.
- **Fix.** It starts no earlier than the position, unless the log identity shows a replaced file.
- **Rejected.** Raising the result to the position would publish the backlog.
- **Test.** `ChangedInputTest.skipsTheBacklogAfterASkippedQuote` and `ChangedFileTest.resolvesTheLatestOffsetOfAReplacedFileWithoutThePosition`
- **Cost.** The repair also reads the last 4 KiB before the position.
