# Ways past the check for expired tombstones

**Found by** an independent review of [that check](expired-tombstone-keeps-key.md) (a model).

| symptom | cause | fix | test in `TombstoneExpiryTest` |
| --- | --- | --- | --- |
| Raising `delete.retention.ms` ended the error, and the join kept the key. | Only the present setting counted. | A sample stores the setting, and the smaller one applies. | `refusesAGapAfterTheRetentionWasRaised` |
| After the group had expired too, the error advised `accept-log` and named no tombstone. | The position was checked first, and its repair discards the sample. | One error reports both. | `reportsAGapTogetherWithAnInvalidPosition` |
| With two partitions, that error still named no tombstone. A test of the fix above (a model) found it. | Only the failed fetch was searched for a gap, and the repair can apply to all partitions. | The sample's age alone adds the tombstones to that error. | `reportsTheExpiryWithAnInvalidPositionWhoseFetchHasNoGap` |
| The job failed under a lowered setting, and continued once that was raised again. | A failed attempt stores no checkpoint. | `TombstoneRefusals` stores the sample and the setting in a consumer group. They apply to all samples that are not newer. | `refusesAGapAfterTheRetentionWasLoweredAndRaised` |
| The setting was lowered and raised while the job lagged. | Only new samples took the lower one. | All samples take it. | `keepsTheLowestRetentionOfALag` |

**Cost.** One `DescribeConfigs` request for each partition every 5 s. A setting that is raised during a stop does not count, even in time. After a long stop, a position error names tombstones even if the topic is not compacted.
After a restore, a partition's first gap waits for one `OffsetFetch` request.

**Undetectable from the position.** The setting is lowered and raised while the source does not fetch, as during a stop. A refusal that the source may not commit is lost too.
Compare that with a constant setting, under which compaction removes an overwritten value at the same offset. Kafka keeps no history of a setting and no trace of a removed record, so its responses from the position on are equal.
The first job must stop, and the second must continue, or no compacted topic could be read after a stop. So no check of the position can be right for both.

**Failed attempt.** At the first gap after a restore, the source read the offsets before its position again, and stopped unless all were present.
That detected the expired tombstone. But it also stopped a job after a short stop in which one read value was overwritten, which is the normal use of a compacted topic.

A second read must therefore compare keys: the job may continue only if the log still has each key that it has read and not deleted. The log also gains keys, so this is a subset test, and no digest of a bounded size decides it.
A checkpoint's identity cannot hold a table's keys, but the join's state has them.

**Fix.** After a gap, the source sends the offsets that the log still has to the joins [with the gap](../missing-versions.md). A join scans its table once, and fails each lookup of a version that the log lacks.
`MissingVersionsTest` and `GapDetectorTest` test that. Offsets, unlike keys, also reveal [a filtered replacement](dropped-replacement-hides-version.md).

**Large tables.** The offsets travel in one message, which held 262,144 ranges. The older versions of a more fragmented table were not compared, and a lookup took them silently.
`RetainedOffsets` now encodes the lengths of the ranges, so the same 4 MiB hold about 1.5 million. Beyond that, the join stores the first offset that it has compared, and [fails each lookup of an earlier version](large-table-stops-after-gap.md).
A scan that retention passed also ended without a comparison, and is now repeated. The tests are `MissingVersionsTest.publishesNoRowWithALostVersionOfATableThatIsTooLargeToCompare`, `RetainedOffsetsTest` and `GapDetectorTest`.

**Cost.** The read has no limit of bytes, and blocks the fetch thread.
