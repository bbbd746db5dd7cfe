# A job that a backup activates again does not commit its backlog's offsets

**Found by** an independent review of the Kafka fixes (a model).

**Symptom.** The job published the records that had arrived during the outage. Its group stayed at the cancelled successor's offset until a further record.

**Cause.** `SuccessorTracker` counts only records that are fetched after the group was read. The first read followed the backlog.

**Fix.** `OffsetCommitter.observeWriters` reads the group before the first fetch. [An idle task](revived-idle-job-keeps-group-offset.md) needed a further fix.

**Test.** `GroupOffsetsTest.commitsTheBacklogOfAJobThatOutlivesItsSuccessor`.

**Cost.** After a restart, a task's first fetch waits for the lookup of the group's coordinator, and up to 1 s for its answer.
