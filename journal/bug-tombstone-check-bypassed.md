# Ways past the check for expired tombstones

**Found by** an independent review of [that check](bug-expired-tombstone-keeps-key.md) (a model).

| symptom | cause | fix | test in `TombstoneExpiryTest` |
| --- | --- | --- | --- |
| Raising `delete.retention.ms` ended the error, and the join kept the key. | Only the present setting counted. | A sample stores the setting, and the smaller one applies. | `refusesAGapAfterTheRetentionWasRaised` |
| After the group had expired too, the error advised `accept-log` and named no tombstone. | The position was checked first, and its repair discards the sample. | One error reports both. | `reportsAGapTogetherWithAnInvalidPosition` |
| With two partitions, that error still named no tombstone. A test of the fix above (a model) found it. | Only the failed fetch was searched for a gap, and the repair can apply to all partitions. | The sample's age alone adds the tombstones to that error. | `reportsTheExpiryWithAnInvalidPositionWhoseFetchHasNoGap` |

**Cost.** One `DescribeConfigs` request for each partition every 5 s. A setting that is raised during a stop does not count, even in time. After a long stop, a position error names tombstones even if the topic is not compacted.

**Still open.** The smaller of the two settings misses one that is lowered and raised again during a stop.
Kafka's API has no history of a setting, and a failed attempt stores no checkpoint. `refusesAGapAfterTheRetentionWasLoweredAndRaised` is the expected failure.
