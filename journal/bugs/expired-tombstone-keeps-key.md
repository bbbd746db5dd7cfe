# A tombstone that expired unread left its key in a join

**Found by** an independent test of the connectors (a model).

**Symptom.** A key was deleted while the job was stopped for longer than `delete.retention.ms`. The job resumed as healthy, and joined new records with the deleted version.

**Cause.** Every gap after the position counted as harmless compaction.

**Fix.** Kafka keeps no trace of the key, so the job stops and names the repair: write the tombstones again, and run `accept-log`.
`TombstoneExpiry` samples the last stable offset and the wall clock at each fetch, and a checkpoint stores the sample of its position.
A source with a key decoder fails at a gap, between batches or inside one, whose sample is older than `delete.retention.ms`.

**Rejected.** The timestamps around a gap are the producer's, and would stop each first read of an old topic. The time at which the reader last reached the end would stop a job with a small, constant lag.

**Second fix.** The first one exempted the offsets that predate the first read, an upgrade or a repair, so a long first read still kept a deleted key. Now no offset is exempt.
Kafka starts a tombstone's retention when it removes the key's earlier values. If a read has seen such a value, the tombstone outlasts the read's start by `delete.retention.ms`, so that start is the first sample.
A position of 0.2.0 has no sample, and counts as expired. `accept-log` accepts the log as it is, and starts a first read.

**Test.** `TombstoneExpiryTest`; for the second fix, `refusesAGapOnceAFirstReadHasOutlastedTheRetention`, `refusesAGapThatAppearsDuringALongFirstRead` and `refusesAGapAfterAnIdentityWithoutASample`.
That fix also [stopped correct jobs](false-tombstone-expiry.md). With a real broker, a first read that was stopped until the expiry joined the deleted key before the fix, and fails after it.

**Cost.** Two more numbers in such a source's identities, and one `DescribeConfigs` request for a fetch with a new gap.
A first read, a stop or a lag above `delete.retention.ms` needs `accept-log` even if compaction has removed only overwritten values. So does an upgrade from 0.2.0 with compacted, unread offsets.
