# A skipped marker outlasted its transactional id

**Found by** an independent test (a model).

**Symptom.** Kafka skipped a commit marker, and the partition had no leader until the transactional id had expired. The open transaction then hid all output for good, while the job looked healthy.

**Cause.** Markers were checked only for the producer ids that the coordinator still knew.

**Fix.** At each opening, `RetiredProducers` checks the other producer ids in the last 256 offsets of the progress partition. An open transaction gets the outcome of its progress record, and one without a record is aborted.
Such an id is never used again, so the marker cannot reach another transaction.

The first version took the outcome only from the progress partition's marker. The script then ended in a stall, since that partition had been on the same broker.
Without that marker, a transaction commits if the runtime knows its chunks as published, or if its writer has begun a later one. Otherwise it aborts, and its chunks are published again.

**Test.** `SkippedMarkerTest`, with `idsExpire`, and `endsAnExpiredTransactionWhoseProgressLacksTheMarkerToo`.

**Cost.** An opening reads 256 instead of 32 progress offsets.
