# A shared file that ends in a jump fails the job

**Found by** an independent review of [an earlier fix](copy-misses-jump-decision.md) (a model). No release has the bug.

**Symptom.** Two regions shared 24 bounded files, each with a pause of an hour before its last row. The job failed repeatedly with a `NullPointerException`.

**Cause.** The end of a partition waited for a decision, and a checkpoint in that interval asked the reader for the backlog of a file that it had closed.

**Fix.** `LimitedReader` answers that request itself, as it does those for the end offset and the log's identity.

**Test.** `ControlledSource` now refuses all three requests for a finished partition. Without the fix, that fails `SharedSourceJumpTest.joinsARefutedRecordEquallyInACopyThatReadsItTogetherWithTheEnd` and `joinsTheSameVersionsInAllCopiesOfABoundedSource`.

**Cost.** None.
