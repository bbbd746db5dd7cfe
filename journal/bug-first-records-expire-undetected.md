# Retention of a partition's first records was not detected

- **Found by** an independent test of operations (a model).
- **Symptom.** A function failed on a partition's first record. Once Kafka had removed 6 records, the region continued without them and was healthy.
- **Cause.** Checkpoints kept `EARLIEST_OFFSET` until a poll, and each attempt resolved it anew. The same held after `set-position --offset earliest`.
- **Fix.** The log identity of an unread Kafka partition has its start offset. It comes from the planning (`fetchInitialIdentities`) or from the repair (`Source.createStartIdentity`). Where it is unknown, since a leader does not answer at the planning or `accept-log` has discarded it, it is 0, which cannot hide a removal.
- **Test.** `KafkaSourceTest.detectsRetentionBeforeTheFirstRead` and `PositionRepairTest.detectsRetentionAfterARepairToTheEarliestOffset`.
- **Cost.** The planning [retries for 20 s](bug-submission-in-failover-false-retention.md) if a leader is silent. If that one's log starts above 0, the job needs `skip-removed`. The plan grows by about 30 bytes for each partition. Jobs of earlier releases have [their own fix](bug-earlier-release-unread-partition.md). An update of a failing job without any checkpoint takes the start anew, like a submission.
- **Open.** The start of a silent leader's log cannot be learned later. `StartOffsetTest.readsATrimmedLogWhoseLeaderWasSilentAtTheSubmission` is an expected failure.
