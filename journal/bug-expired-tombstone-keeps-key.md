# A tombstone that expired unread left its key in a join

**Found by** an independent test of the connectors (a model).

**Symptom.** A key was deleted while the job was stopped for longer than `delete.retention.ms`. The job resumed as healthy, and joined new records with the deleted version.

**Cause.** Every gap after the position counted as harmless compaction.

**Fix.** Kafka keeps no trace of the key, so the job stops and names the repair: write the tombstones again, and run `accept-log`.
`TombstoneExpiry` samples the last stable offset and the wall clock at each fetch, and a checkpoint stores the sample of its position.
A source with a key decoder fails at a gap, between batches or inside one, whose sample is older than `delete.retention.ms`.

**Rejected.** The timestamps around a gap are the producer's, and would stop each first read of an old topic. The time at which the reader last reached the end would stop a job with a small, constant lag.

**Still open.** Offsets before the first sample are exempt, also after a repair or an upgrade. A gap that appears there during a long read looks like one that was always there.
Checking them would stop every first read that outlasts the retention, almost always without a lost tombstone.
Telling them apart takes a second read of the topic, and a comparison of its keys with the join's.

**Test.** `TombstoneExpiryTest`. `refusesAGapThatAppearsDuringALongFirstRead` is the expected failure.

**Cost.** Two more numbers in such a source's identities, and one `DescribeConfigs` request for a fetch with a new gap.
A stop or a lag above `delete.retention.ms` needs `accept-log` even if compaction has removed only overwritten values.
