# A job that a backup activates again never commits its consumer group

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A job was replaced by one of the same name, and an earlier backup of the store was restored. After its repair the first job published, but the group stayed at the cancelled successor's offset.

**Cause.** `OffsetCommitter.isReplaced` holds for as long as the offset's metadata names a higher job sequence.

**Fix.** The committer replaces a later job's offsets once its own job has committed a record that it fetched after observing them (`SuccessorTracker`).
If the later job commits again, it keeps the offsets for as long as it has a member in the group.

**Failed attempt.** With that condition on the first replacement too, the original case still failed. The member of a terminated worker remains until its session timeout.

**Rejected.** Yielding to any higher offset would let a paused worker of a cancelled job overwrite its successor's offset, which the check of compacted topics relies on.

**Tests.** `GroupOffsetsTest.commitsTheOffsetsOfAJobThatOutlivesItsSuccessor`, `keepsASuccessorsOffsetAfterDelayedAcknowledgments` and `keepsTheOffsetOfAMemberOnlyIfItIsRunning`.

**Cost.** [An idle task's offsets](revived-idle-job-keeps-group-offset.md) needed a further fix. If two clusters run jobs of one name, each attempt of the earlier job overwrites the later one's offsets once, for up to 5 s. Before Kafka 4.0, which has those members, it does so repeatedly.
