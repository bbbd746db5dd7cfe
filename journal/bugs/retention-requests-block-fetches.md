# A request for each partition's retention blocked the fetch thread

- **Found by** an independent review of the [check for expired tombstones](expired-tombstone-keeps-key.md) (a model). No release has it.
- **Symptom.** With a key decoder, 128 partitions in one task and a round trip of 40 ms, a backlog took 44 s and live rows waited up to 5,760 ms.
- **Cause.** Each partition cached the topic's `delete.retention.ms`, and sent its own blocking `DescribeConfigs` every 5 s.
- **Fix.** A fetch thread has one `TombstoneRetention`. The backlog takes 8 s, and live rows wait up to 47 ms.
- **Test.** `TombstoneExpiryTest.sharesOneRetentionRequestAmongPartitions`.
- **Cost.** None. One blocking request in 5 s remains.
