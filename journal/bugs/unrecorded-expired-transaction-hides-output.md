# An expired transaction without a progress record hid all later output

**Found by** an independent test of the connectors (a model).

**Symptom.** A producer's first transaction reached the output partition but not the progress partition. Both had no leader until the transactional ids had expired.
Consumers then got 10 of 30 records, while the job looked healthy.

**Cause.** [The repair of expired ids](expired-transactional-id-hides-output.md) knew only the producer ids that had written a progress record.

**Fix.** Each record lists all five ids of its writer, and a writer whose ids differ from the last record's commits one before any output.
`RetiredProducers` aborts the open transactions of a listed id that has no record.

Compaction can also remove the record of a committed transaction, which an abort would lose. So a record names the ids whose markers were unconfirmed, and for those the shard waits and reports the transaction.

**Rejected.** Aborting every transaction that no coordinator knows would decide those of other applications. Writing the record before the output would add a round trip to each transaction.

**Test.** `SkippedMarkerTest.abortsAnExpiredTransactionWithoutAProgressRecord`.

**Cost.** About 70 bytes in each progress record, and one more transaction at the first opening after an upgrade or an expiry.
