# Expired list elements stop a job

- **Found by** independent testing of c5f77139.
- **Symptom.** A list with 100 live elements failed with `cannot read a list` in a backlog, and in every further attempt.
- **Cause.** Only a flush removes expired elements, a backlog has few checkpoints, and the limit counts the expired ones.
- **Open.** No fix has been tried.
- **Test.** `HeapLimitTest`, an expected failure.
