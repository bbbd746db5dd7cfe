# An idle task of a job that a backup activates again commits no offsets

**Found by** an independent review of the Kafka fixes (a model).

**Symptom.** The group stays at the cancelled successor's offsets until the task's attempt has committed a record.

**Cause.** That record is [the only evidence](bug-revived-job-keeps-group-offset.md) that the job has outlived its successor.

**Still open.** [Reading the group before the first fetch](bug-revived-job-backlog-keeps-group-offset.md) covers a backlog, unless the group's coordinator takes over 1 s.
An idle reader receives the same calls as a paused one of a cancelled job, which must not commit (`GroupOffsetsTest.keepsTheOffsetsOfTheLaterAttempt`). A fix needs the coordinator's confirmation that the job is active, which the connector API lacks.

**Test.** The expected failure `GroupOffsetsTest.commitsTheOffsetOfAnIdleJobThatOutlivesItsSuccessor`.
