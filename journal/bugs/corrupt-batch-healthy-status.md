# A corrupt input batch stopped a job that looked healthy

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** A partition was never read again, while `job status` showed no cause and a lag of 0.

**Cause.** `ClientThread` retried a `CorruptRecordException`, but only the fetcher recorded causes, for an `IOException`, and it cleared them after 2 s of any retry.

**Fix.** `ClientThread` records every error that it retries. The fetcher clears it only once the partition that has failed is fetched.
The cause names the partition, offset and broker, and the batches before the corrupt one are delivered. It stays a retry, since another replica may be intact.

**Test.** `SourceStallTest.namesACorruptBatchUntilItIsRepaired`.

**Cost.** None.
