# Recurring errors restarted the scan for a transaction marker forever

- **Found by** an independent review of the [fix for aborted input](aborted-input-published.md) (a model). No release has it.
- **Symptom.** A job read none of a 30 MB transaction in 85 s, over a link of 2 MB/s that was reset every 10 s.
- **Cause.** Each error cleared the `TransactionIndex`, so the scan began again at the position.
- **Fix.** The index survives an error. It is used again once a scan has found its last batch unchanged, and is cleared if that batch differs or is gone. A scan that advances also clears the stall cause and the backoff. A new leader epoch still clears the index.
- **Rejected.** Keeping the index whenever the epoch is equal: epochs repeat in a restored cluster, where a stale aborted range would skip committed records.
- **Test.** `AbortedInputTest.continuesAScanAcrossRecurringErrors` and `discardsTheScanOfALogThatWasReplacedDuringAnError`.
- **Cost.** Up to one more fetch after an error. The case above takes 45 s; 0.2.0, which does not scan, takes 19 s.
