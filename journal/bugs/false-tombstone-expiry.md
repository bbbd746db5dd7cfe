# A job stops for a tombstone that cannot have expired

**Found by** an independent review of the [second fix for expired tombstones](expired-tombstone-keeps-key.md) (a model).

| symptom | cause | test in `TombstoneExpiryTest` |
| --- | --- | --- |
| An update that added a key decoder failed at an offset that was compacted a minute earlier. | Only sources with a key decoder took samples. | `continuesAfterAnUpdateAddsAKeyDecoder` |
| A job without lag failed at the upgrade from 0.2.0. | A position without a sample counts as expired. | `continuesFromAnIdentityWithoutASample` |
| The first read of a static topic with `delete.retention.ms=100` failed again after each `accept-log`. | Only the gap's age counted, and each repair starts another first read. | `readsACompactedTopicForTheFirstTime` |
| A key decoder that was added after the upgrade from 0.2.0 failed for any gap at that upgrade. | Only sources with a key decoder read the log again. | `acceptsAKeyDecoderAfterARecentGapWasPassedWithoutASample` |

**Fix.** Every source takes samples. Kafka removes a key's values before its tombstone, so a gap is harmless while the log has every record that the job has read.
Before a refusal, `FetchedRange` reads those offsets again and compares the record count. Without a stored sample, every offset before the position counts as read.
Where that proves nothing, the error says to raise the setting before the repair, which ends the repetition.

**Rejected.** The job's submission does not bound the age of a position, which can come from another job's savepoint. Timestamps are the producer's.

**Cost.** Three more numbers in the identities of sources without a key decoder.
Each fetch with an expired gap reads up to 64 MiB again. Without a key decoder, only a partition's first such fetch after the upgrade does.

**Open.** The count proves nothing above 64 MiB, after a restart or a change of the leader, or once a read record was removed. A first read that outlasts the retention then stops.
So does a position of 0.2.0 with a gap, even after a short stop: it has no age, and Kafka's responses are the same for an overwritten value and for an expired tombstone.
`continuesWithoutASampleAfterAReadValueWasOverwritten` is the expected failure, and `refusesAGapAfterAnIdentityWithoutASample` the other case.
The same gap stops a job that adds its key decoder later.
