# An abandoned alignment stopped all commits

**Found by** independent testing of c5f77139.

**Symptom.** A function took 250 ms per record, and its input was faster. After a refused `job rescale`, or a savepoint that took the last committed checkpoint, the job committed nothing for minutes.

**Cause.** The request ended, but its checkpoint stayed in flight, and its tasks still waited for empty channels without a time limit. Only one checkpoint is in flight. The root's expiry of a request that no leader repeats applied only once that checkpoint was durable, so a change of the leader had the same effect.

**Fix.** Every end of a request passes `CheckpointRoot.replaceRequest`, which sends `LimitAlignment` down the tree. A task that has no snapshot yet continues with the usual alignment time, so the checkpoint completes as an ordinary one. It is never reported as aligned. A request now also expires during its checkpoint.

**Rejected.** Aborting the checkpoint: the tasks that have taken their snapshots would have to merge them into the next.

**Test.** `AbandonedAlignmentTest`, of whose 18 cases 17 failed before.

**Cost.** One message per worker for an abandoned request. An alignment starts again if no leader answers for 3 s.
