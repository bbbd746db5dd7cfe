# A file that was truncated above the read offset did not fail the job

- **Found by** an independent test of the connectors (a model).
- **Symptom.** A job finished with 70,001 of 100,000 rows, and the last had a truncated number.
- **Cause.** `ContentValidator` compared the size only with the bytes that were read.
- **Fix.** It also compares with the last size that it saw. The log identity stores that size as a fourth field, so that later attempts fail too. A followed file may still lose the incomplete record for which the reader waits.
  For an attempt without a checkpoint, the plan has the identities at the submission, from `Source.fetchInitialIdentities`. [Updates keep them](update-forgets-initial-size.md).
- **Failed attempt.** A further field in the source's description made the plans of 0.2.0 unreadable.
- **Test.** `ChangedFileTest.failsEachAttemptAfterATruncationAboveTheReadOffset` and `ChangedInputTest.failsEachAttemptAfterATruncationBeforeTheFirstCheckpoint`
- **Cost.** Removing unread rows on purpose needs `accept-log`. The plan has a further entry, with about 15 bytes for each file.
