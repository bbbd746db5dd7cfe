# Two ways past the check for expired tombstones

**Found by** an independent review of [that check](bug-expired-tombstone-keeps-key.md) (a model).

| symptom | cause | fix | test in `TombstoneExpiryTest` |
| --- | --- | --- | --- |
| Raising `delete.retention.ms` ended the error, and the join kept the key. | Only the present setting counted. | A sample stores the setting, and the smaller one applies. | `refusesAGapAfterTheRetentionWasRaised` |
| After the group had expired too, the error advised `accept-log` and named no tombstone. | The position was checked first, and its repair discards the sample. | One error reports both. | `reportsAGapTogetherWithAnInvalidPosition` |

**Cost.** One `DescribeConfigs` request for each partition every 5 s. A setting that is raised during a stop does not count, even in time. One that is lowered and raised again during a stop is not seen.
