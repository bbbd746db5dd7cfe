# An overloaded job could not be rescaled

**Found by** independent testing of c5f77139.

**Symptom.** With a function of 250 ms per record and a faster input, each rescale and update was refused after 60 s. A stop or a savepoint kept records in its channels, and so its parallelism.

**Cause.** The channels were bounded in bytes only, and held minutes of work.

**Fix.** [The drain limit](../drain-limit.md).

**Test.** `OverloadedJobTest`, whose 12 cases failed before.

**Open.** Work that is already queued cannot be revoked: the results of one call, records that a join releases together, and a window that a backlog had filled before the function became slow. That includes the windows that a recovery resumes, and the first 16 KiB of each channel into aligned windows with more than 64 tasks. Each channel also holds at least a few records. If that exceeds 60 s, an update is refused until the job has processed it. Commits continue. A slow join task can also queue minutes of work: its versions are backpressured, so its records wait instead of being refused. So can a reorder buffer, if the job has a [long checkpoint interval](long-interval-starves-ordered-function.md).

**Cost.** See the drain limit.
