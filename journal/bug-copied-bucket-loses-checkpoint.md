# Checkpoints committed although a worker wrote to a copy of the bucket

- **Found by** an independent test of the core (a model), after the manual had stated it as a limit.
- **Symptom.** One worker's endpoint began to serve a copy of the bucket, and that worker was killed. The store lacked the committed checkpoint, so the job could not recover.
- **Cause.** The leader looked for the committed checkpoint every 2 s, and no commit waited for that.
- **Fix.** A commit waits until the leader has listed all objects of its checkpoint, and of those since the last commit. After a gap or a mismatch, it also checks every object that the checkpoint refers to. A recovery during a mismatch starts from the committed checkpoint, since a later one can refer to the copy.
- **State files and write groups.** That listing shows neither state files nor the stripes of a write group's member. So the writer of each checkpoint object first lists those to which it is the first to refer (`ReferenceVerifier`). If one is absent, it writes no object, and logs the name.
- **What remains.** A region with a checkpoint log commits up to two consolidations, and the state files among them, before the leader lists them. A recovery in that time stops at the missing object, which is in the copy.
  A check by the worker proves nothing, since it lists the copy. Using a consolidation only after the leader's check would triple the appended bytes, and cover neither state files nor the writes during an outage of the log; it was not built.
  A full fix would send the names of newly referenced objects to the leader with each proposal, and let a recovery choose the log's newest checkpoint whose objects exist.
  A version of it passed 500 seeds of the simulator, and is not included, since its checks were incomplete. Each worker reported the objects that its checkpoint needed and no committed one had, and a recovery returned to the committed checkpoint.
  A worker must read its base's announced files before the first commit, after which the base is collected. The test must also reveal a hidden consolidation that the leader copies from the log.
  `CheckpointLogSimulationTest.recoversFromNoObjectThatIsOnlyInACopyOfTheStore` is an expected failure.
- **Tests.** `JobIsolationTest.recoversFromACheckpointThatPrecedesTheWritesToACopy`, `StoreConsistencyTest.commitsNoCheckpointWhoseStateFilesAreOnlyInACopy` and `commitsNoCheckpointOfAWriteGroupThatRefersToACopy`.
- **Cost.** Each commit waits for one listing and one read of the store's identity, which on S3 are two round trips. It was not measured. A leader that cannot read the store commits nothing. A region with a checkpoint log waits once per consolidation.
  A checkpoint with new state files, or with stripes in a write group, waits for one more listing per checkpoint id in their names.
