# A stale high watermark blocked the recovery from a checkpoint log

**Found by** an independent test of the core (a model).

**Symptom.** A region waited with `OFFSET_NOT_AVAILABLE` for good, although the topic was writable again.

**Cause.** A leader that was elected below `min.insync.replicas` raises its high watermark only at an append, and no worker was left to append.

**Fix.** After that error the reader appends a record without a key, which readers skip. The `kafka` transport does the same when a referenced record is above the high watermark.

**Test.** `StaleBrokerTest.raisesTheHighWatermarkOfACheckpointLog` and `raisesTheHighWatermarkOfAnEdge`.

**Cost.** A checkpoint log can hold records without a key, which release 0.2.0 cannot read.
