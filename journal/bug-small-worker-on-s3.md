# A `192m` worker on S3 peaked at 225 MiB

- **Found by** an earlier measurement (a model), whose workload is not known.
- **Attempt.** Four tasks of one such worker wrote 300 MB of values to SeaweedFS, with the limits of `HeapBudget` in place. It peaked at 179 MiB in one run, with exact output.
- **Open.** The excess was not reproduced, so its cause is unknown, and it has no fix and no test. `MemoryPlan` reserves nothing for the S3 client's classes and threads.
