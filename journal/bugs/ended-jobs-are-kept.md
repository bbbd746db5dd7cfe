# Coordinators keep ended jobs for ever

- **Found by** independent testing of c5f77139.
- **Symptom.** After 3,000 jobs, an election paused commits for 6 to 9 s. With more than 16 MiB of job records, a coordinator with an empty disk never caught up, and nothing was logged.
- **Cause.** `ReplicatedState` drops no job, and the adoption sorts all regions once for each. Ratis's snapshot chunk of 16 MiB exceeds the largest message with its envelope.
- **Open.** No fix has been tried.
- **Test.** `EndedJobsTest`, for the snapshot, an expected failure.
