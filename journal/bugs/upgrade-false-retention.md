# An upgraded job reports records that were removed before its submission

- **Found by** an independent review of the [fix for unread partitions of earlier releases](earlier-release-unread-partition.md) (a model).
- **Symptom.** A partition's log started at 5 when a job was submitted with 0.2.0. The job failed on its first record. After the upgrade and a corrected update, it reported removed records in 3 of 5 runs. Nothing is lost, and the error names `skip-removed`.
- **Cause.** A partition without a stored offset or start offset counts as starting at 0.
- **Why it is open.** Compare a log that was trimmed to 5 before the submission with one that was trimmed after it. The earlier release stores the same data for both, and Kafka reports no time of a removal. The first job must continue, and the second must stop, so no check is right for both. Resolving the start anew, as before that fix, loses the second job's records without an error.
- **No other evidence.** The consumer group has no offset for such a partition, since only a resolved position is committed. A first remaining record that is older than the submission proves nothing either: its predecessors may have expired afterwards.
- **Test.** `StartOffsetTest.readsALogThatWasTrimmedBeforeTheSubmissionWithAnEarlierRelease` is the expected failure, and `detectsRetentionInAnUnreadPartitionOfAnEarlierRelease` the other case.
