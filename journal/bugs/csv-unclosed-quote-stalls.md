# One unclosed quote silently stopped a followed CSV file

- **Found by** an independent test of the connectors (a model).
- **How it showed.** No row and no reject followed for 60 s, and the status had no cause. At 16 MiB the job failed.
- **Cause.** The reader waited for the closing quote without a report, and parsed the whole rest at each poll.
- **Fix.** The search continues where it stopped. After 2 s the status names the line and the offset that skips it. The line is a reject once a later quote contradicts it, or 16 MiB follow it.
- **Rejected.** A timeout or a lower limit would split valid multiline values, and a timeout would make a replay differ.
- **Test.** `UnclosedQuoteTest.reportsTheWaitForAQuoteUntilItIsDecided` and `rejectsOneLineAndHoldsOneBlockAtATime`.
- **Cost.** The rows behind the line are late until then.
