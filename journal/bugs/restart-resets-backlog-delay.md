# A failover resets the output delay of a backlog

- **Found by:** independent testing of 73dafea8.
- **Symptom:** after a worker was killed, a Kafka backlog of 36 s was shown with a delay of 5 s.
- **Cause:** a partition's lag was 0 before its first fetch, which the leader took as proof that the source had caught up.
- **Fix:** the lag is unknown until a broker has returned the end offset, and the first known lag discards that proof. A custom source without `getPartitionLags` is not covered.
- **Test:** `PartitionBacklogTest.ignoresTheLagBeforeTheFirstFetch`.
