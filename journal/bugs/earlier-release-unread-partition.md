# Retention was not detected in a partition that an earlier release had not read

- **Found by** the author of [the fix for new jobs](first-records-expire-undetected.md) (a model).
- **Symptom.** A job of 0.1.0 or 0.2.0 had no offset for a Kafka partition, as after a failure on its first record. After the upgrade, it continued without the records that retention removed.
- **Cause.** Those releases store no start offset, so each attempt resolved it anew.
- **Fix.** Such a partition starts at 0, like an added one. `SourcePositions` covers an absent log identity or checkpoint, and `KafkaReader` the identity of 0.2.0.
- **Test.** `StartOffsetTest.detectsRetentionInAnUnreadPartitionOfAnEarlierRelease` and `PositionRepairTest.detectsRetentionInAnUnreadPartitionWithoutAnIdentity`.
- **Cost.** The job also needs `skip-removed` if those records were removed before its submission.
