# A skipped marker outlasted its transactional id

**Found by** an independent test (a model).

**Symptom.** Kafka skipped a commit marker, and the partition had no leader until the transactional id had expired. The open transaction then hid all output for good, while the job looked healthy.

**Cause.** Markers were checked only for the producer ids that the coordinator still knew.

**Fix.** At each opening, `RetiredProducers` checks the other producer ids in the last 256 offsets of the progress partition. An open transaction gets the outcome of its progress record, and one without a record is aborted.
Such an id is never used again, so the marker cannot reach another transaction. If the progress partition lacks the marker too, no outcome is left, and the sink reports the open transaction as its stall cause.

**Test.** `SkippedMarkerTest`, with `idsExpire`.

**Cost.** An opening reads 256 instead of 32 progress offsets.
