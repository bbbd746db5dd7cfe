# The preview of a rewind restarted a failing job

**Found by** `JobRewindTest`, after a change of timing.

**Symptom.** For a failing job, the preview accepted a rewind that was then refused for records in flight, or the reverse. No record was lost, since the rewind checks its own base.

**Cause.** Every request ended the restart backoff, also the preview's pin. So the preview checked the last checkpoint and started an attempt, whose checkpoint the rewind took. The bases differed in 83 of 100 seeds. A wait in the test had only moved the preview to another phase of the restarts.

**Fix.** A pin of a failing region keeps the backoff, since it needs no attempt. That also holds for savepoints.

**Rejected.** Letting the preview take the base that the restart finds. That also covers a commit in transit at the failure, but still restarts the job, and the bases still differed in 86 of 100 seeds.

**Limit.** A job that runs, or whose backoff ends, can still commit between the two requests.

**Test.** `JobRewindTest.losesNoRecordInFlightAtARewindToTheCommittedOffset`, again without the wait, and `keepsTheRestartBackoffOfAFailingJobInAPreview`. Of 106 seeds, 21 and 106 fail without the fix, and none with it.

**Cost.** A savepoint or a preview no longer causes an early retry of a failing job.
