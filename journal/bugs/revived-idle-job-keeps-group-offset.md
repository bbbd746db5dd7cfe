# An idle task of a job that a backup activates again commits no offsets

**Found by** an independent review of the Kafka fixes (a model).

**Symptom.** The group stayed at the cancelled successor's offsets until the task's attempt had committed a record.

**Cause.** That record was [the only evidence](revived-job-keeps-group-offset.md) that the job has outlived its successor.
An idle reader received the same calls as a paused one of a cancelled job, which must not commit.

**Fix.** `SourceReader.createCommitCallback` reports the commit of each snapshot. One that was taken after the successor's offsets were read is evidence too, since a cancelled job commits none.

**Test.** `GroupOffsetsTest.commitsTheOffsetOfAnIdleJobThatOutlivesItsSuccessor`, `keepsASuccessorsOffsetAfterADelayedCommitCallback` and `CommitCallbackTest`.

**Cost.** The offsets follow at the next checkpoint and refresh; the delay was not measured. If two clusters run jobs of one name, the earlier job now overwrites the later one's offsets while idle too.
