# A job whose root the leader could not reach looked healthy

- **Found by** an independent test of recorded histories (a model).
- **Symptom.** The leader's connections to the root were dropped, while the root's own worked. Checkpoints committed, nothing was published, and the status showed no cause.
- **Cause.** The leader judged workers only by their heartbeats, and ignored the silence of its own links.
- **Fix.** A worker that the leader hears and has not reached for 3 s is unavailable, and is the job's stall cause if it is the root or lacks its deployment. After 10 s its tasks move.
- **Test.** `FaultDetectionTest.reportsAndLeavesARootThatTheLeaderCannotReach`. The simulator now requires output or a stall cause.
- **Cost.** None.
