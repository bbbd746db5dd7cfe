# One silent follower exhausted a worker's heap

- **Found by** an independent test (a model).
- **Symptom.** A follower was paused under a job with 2,000 shared partitions. After 90 s the root's worker ran out of heap.
- **Cause.** A root sends its proposal to every replica four times a second, and a silent link retains every message for 120 s.
- **Fix.** A worker sends no heartbeat above 1 KiB to a replica whose link is silent, so it retains those of about 4 s. The leader likewise does not repeat a large Raft call to a silent follower.
- **Test.** `FaultDetectionTest.queuesFewLargeHeartbeatsForASilentCoordinator`.
- **Cost.** After a silence, a replica hears current heartbeats up to 0.5 s later.
