# Coordinators keep ended jobs for ever

- **Found by** independent testing of c5f77139.
- **Symptom.** After 3,000 jobs, an election paused commits for 6 to 9 s. Each job also kept about 18 KB of the leader's heap, and its record in [every snapshot](large-snapshot-blocks-catch-up.md).
- **Cause.** Nothing removed a job. The adoption sorted all regions once for each job, listed each one's directory, and then deleted each one's state again, all at once.
- **Fix.** The log keeps the last 100 ended jobs, up to 4 MiB. `JobArchiver` deletes an earlier one's state, writes its record to `coordinator/ended-jobs/`, deletes its versions, and then removes it from the log. Any later leader repeats the steps that are missing.
  A request for such a job reads it from there, and so does a heartbeat of a worker that has missed its end. The archived record overrides a version that a delayed write brings back.
  Nothing is archived until `cluster finalize`. Until then the adoption is linear, and repeats the deletions one at a time.
- **Rejected.** Deleting the records loses a job's status, and lets a delayed version run the job again. Keeping them in place leaves a listing of all of them in each election, which must find the jobs that a log has lost.
- **Test.** `EndedJobsTest`.
- **Cost.** `job list` omits archived jobs, and the status of one, or of an unknown name, needs the store. Format 5 has one more kind of log entry. JARs and the archived records stay in the store.

One cluster of c5f77139 with 3,000 ended jobs was upgraded, on 3 cores of a shared machine. Its leader was killed three times in each state.

| state | pause of the commits, s |
| --- | --- |
| c5f77139 | 4.8, 4.2, 4.4 |
| upgraded | 1.2, 1.2, 1.0 |
| finalized, after 14 s of archiving | 0.4, 0.4, 0.4 |

With 30 ended jobs, both builds pause for 0.4 s.
