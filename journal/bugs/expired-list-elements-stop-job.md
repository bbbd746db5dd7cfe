# Expired list elements stop a job

- **Found by** independent testing of c5f77139.
- **Symptom.** A list with 100 live elements failed with `cannot read a list` in a backlog, and in every further attempt. Each read was slower than the previous one.
- **Cause.** Only a flush removed expired elements, a backlog has few checkpoints, and the limit counted the expired ones.
- **Fix.** A read drops the expired elements of each part before it counts them. Once the leading elements that the watermark has passed outweigh the rest, it rewrites the list without them. That is an ordinary write, so a rollback undoes it.
- **Test.** `ExpiringListModelTest` and `HeapLimitTest`.
- **Cost.** A read of a list with a time to live copies its live elements once more. A million reads of 50 elements took 3.5 to 3.8 s in the test driver, against 3.0 to 3.3 s before, on a shared machine. The rewrites at most double the bytes that such a list logs.
