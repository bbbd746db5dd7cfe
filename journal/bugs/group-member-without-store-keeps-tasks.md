# A write group's member kept its tasks without the store

- **Found by** an independent test of recorded histories (a model).
- **Symptom.** The store was unmounted on one worker. Output stopped 25 s later, at attempt 1, while empty checkpoints kept committing.
- **Cause.** The leader probed the workers' access to the store only while a job did not commit. A member's checkpoints pass through its group's first worker, so only its flushes failed.
- **Fix.** It also probes while any task reports a stall.
- **Test.** `FaultDetectionTest.leavesAWorkerWithoutTheStoreWhileTheJobCommits`.
- **Cost.** During the outage of a source or sink, each worker writes one empty object per second, up to 200 in a cluster.
