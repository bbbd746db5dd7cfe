# Retention of a partition's first records was not detected

- **Found by** an independent test of operations (a model).
- **Symptom.** A function failed on a partition's first record. Once Kafka had removed 6 records, the region continued without them and was healthy.
- **Cause.** Checkpoints kept `EARLIEST_OFFSET` until a poll, and each attempt resolved it anew. The same held after `set-position --offset earliest`.
- **Fix.** The log identity of an unread Kafka partition has its start offset. It comes from the planning (`fetchInitialIdentities`) or from the repair (`Source.createStartIdentity`). Where it is unknown, since a leader does not answer at the planning or `accept-log` has discarded it, it is 0, which cannot hide a removal.
- **Test.** `KafkaSourceTest.detectsRetentionBeforeTheFirstRead` and `PositionRepairTest.detectsRetentionAfterARepairToTheEarliestOffset`.
- **Cost.** The planning [retries for 20 s](submission-in-failover-false-retention.md) if a leader is silent. If that one's log starts above 0, the job needs `skip-removed`. The plan grows by about 30 bytes for each partition. Jobs of earlier releases have [their own fix](earlier-release-unread-partition.md). An update of a failing job without any checkpoint takes the start anew, like a submission.
- **Why one case is open.** A leader is silent during the submission, and its log starts at 5 when the job first reaches it. Either the log was trimmed before the submission, and the job must continue, or retention ran after the leader's return, and the job must stop. Kafka reports no time of a removal, and the remaining records and their timestamps can be equal, so no later check is right for both.
- **Rejected.** Taking the first answer as the start loses the second job's records without an error. Refusing the submission also refuses every job whose log starts at 0, which runs correctly now. A follower that answers applies retention by itself, so its start can lie above records that the leader still has. A longer wait only moves the limit, and the planning times out after 60 s.
- **Test of the open case.** `StartOffsetTest.readsATrimmedLogWhoseLeaderWasSilentAtTheSubmission` is an expected failure.
