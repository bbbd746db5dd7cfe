# A failed read left a spill file

- **Found by** a temporary check of the workers' disks after simulated jobs: 2 of 500 seeds with a checkpoint log, and 1 of 300 with random graphs.
- **Symptom.** A spill file stayed until the worker restarted. No output was wrong.
- **Cause.** A join's waiting records, a merge buffer and a frame queue removed an entry before they read its blob. If the read failed, the task's cleanup no longer found that blob.
- **Fix.** They read first.
- **Test.** `releasesEachBlobAfterAFailedRead` in `WaitingRecordsTest` and `StampOrderTest`, and `FrameQueueTest`.
- **A failed restore** had no cleanup at all, so what it had spilled stayed likewise. A `SpillScope` now owns the blobs that a task under construction creates and spills, and frees their disk space if it fails. `SpillScopeTest` covers the scope; no test fails a whole task's restore after a spill.
- **Cost.** One lookup of a scoped value for each blob.
