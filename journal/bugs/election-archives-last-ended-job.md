# After an election, `job list` loses a job that has just ended

- **Found by** independent testing of [the archive](ended-jobs-are-kept.md).
- **Symptom.** A cluster's first job was cancelled after 110 others. After an election and two further ends, `job list` omitted it, and kept jobs that had ended earlier.
- **Cause.** Only the leader knew the order of the ends. Its successor took the order of the submissions.
- **Fix.** Each replica derives the order from the log, and its snapshot lists the regions in it. A job that the log first sees as ended, as from a backup, counts as having ended at its submission.
- **Test.** `EndedJobsTest.listsTheLastEndedJobsAfterElections`.
- **Cost.** No change of a format. A sort of the ended jobs every 2 s. With all logs lost, or from a snapshot of 0.4.0, the order is that of the submissions.
