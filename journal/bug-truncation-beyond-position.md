# A file that was truncated above the read offset did not fail the job

- **Found by** an independent test of the connectors (a model).
- **Symptom.** A job finished with 70,001 of 100,000 rows, and the last had a truncated number.
- **Cause.** `ContentValidator` compared the size only with the bytes that were read.
- **Fix.** It also compares with the last size that it saw. The log identity stores that size as a fourth field, so that later attempts fail too. A followed file may still lose the incomplete record for which the reader waits.
- **Limit.** An attempt without a checkpoint knows no earlier size, and reads the file as it then is. A fix must store the size before the first read, in the job record or in an initial checkpoint, and was not attempted. `ChangedInputTest.failsEachAttemptAfterATruncationBeforeTheFirstCheckpoint` is the expected failure.
- **Test.** `ChangedFileTest.failsEachAttemptAfterATruncationAboveTheReadOffset`
- **Cost.** Removing unread rows on purpose needs `accept-log`.
