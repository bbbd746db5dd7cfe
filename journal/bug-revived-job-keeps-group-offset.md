# A job that a backup activates again never commits its consumer group

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A job was replaced by one of the same name, and an earlier backup of the store was restored. After its repair the first job published, but the group stayed at the cancelled successor's offset.

**Cause.** `OffsetCommitter.isReplaced` holds for as long as the offset's metadata names a higher job sequence.

**Still open.** No fix was attempted. Yielding to any higher offset would let a paused worker of a cancelled job overwrite its successor's offset, which the check of compacted topics relies on.
The committer needs evidence that its job has committed after the other one ended.

**Test.** The expected failure `GroupOffsetsTest.commitsTheOffsetsOfAJobThatOutlivesItsSuccessor`.
