# A bounded job finished at a restarted leader's stale high watermark

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** All brokers were killed and restarted. A bounded job that started meanwhile finished with 100 of 1,000 records.

**Cause.** The end was the first fetch's last stable offset. A new leader reports its stored high watermark in a fetch until its followers have fetched.

**Fix.** The end comes from `ListOffsets`, which fails with `OFFSET_NOT_AVAILABLE` in that state, and from a [confirmed leader](isolated-broker-bounded-read.md).

**Test.** `StaleBrokerTest.endsABoundedReadOnlyAtACurrentHighWatermark`.

**Cost.** Two round trips for each leader at the start. The job waits, with that error as its stall cause, until the high watermark is current.
