# An intact compacted topic was reported as truncated

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** After a compaction and a reassignment, every attempt failed with "the log diverges", although no record was lost.

**Cause.** A new replica knows only the leader epochs of the batches that remain. It answers the job's epoch with an earlier one, and any such answer counted as a truncation.

**Fix.** A divergence at or after the position proves nothing. The cursor then fetches without its epoch, and compares the batches instead, which still reveals a longer log of an earlier epoch.

**Test.** `CompactedLogTest.continuesOnAReplicaThatLacksTheLastEpoch`; two other cases there check that real divergences fail.

**Cost.** None.
