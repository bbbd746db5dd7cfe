# A delayed write makes a name refer to an earlier job

- **Found by** independent testing of [the archive](ended-jobs-are-kept.md).
- **Symptom.** S3 applied a dead leader's version of a job after that job and its successor had been archived. From the next election on, `job status` showed the earlier job for their name.
- **Cause.** The adoption put the archived record back into the table, which a lookup by name prefers.
- **Fix.** An archived job is not adopted. The leader removes it from the log, and deletes its versions.
- **Test.** `EndedJobsTest.findsTheLatestJobOfANameAfterADelayedVersion` and `completesTheArchivingOfAnEarlierLeader`.
- **Cost.** None.
