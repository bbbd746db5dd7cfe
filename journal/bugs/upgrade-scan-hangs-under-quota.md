# A source hung under a consumer quota after the upgrade from 0.2.0

- **Found by** an independent review of the [fix for false tombstone expiry](false-tombstone-expiry.md) (a model).
- **Symptom.** A job had read 30 MB of a compacted topic, and `consumer_byte_rate` was 1 MiB/s. After the upgrade it read nothing for the 100 s of the test.
- **Cause.** `FetchedRange` failed at a throttled, empty response. Each retry started the scan at offset 0 and exceeded the quota again, with or without a key decoder.
- **Fix.** `LogRequests.fetchPartition` repeats a throttled fetch at the same offset until its thread stops. `PositionValidator` uses it too, since it discarded a whole response at a throttle. The other scans already kept their progress.
- **Rejected.** Treating the gap as unverified would stop a job that has, or later adds, a key decoder.
- **Tests.** `TombstoneExpiryTest.completesAThrottledScan` and `endsAThrottledFetchWhenItsThreadStops`.
- **Cost.** The scan reads up to 64 MiB of each partition with a gap at the quota's rate, and its task reads nothing else meanwhile. The job above continued after 26 s.
