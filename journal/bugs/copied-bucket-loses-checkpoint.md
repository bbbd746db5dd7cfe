# Checkpoints committed although a worker wrote to a copy of the bucket

- **Found by** an independent test of the core (a model), after the manual had stated it as a limit.
- **Symptom.** One worker's endpoint began to serve a copy of the bucket, and that worker was killed. The store lacked the committed checkpoint, so the job could not recover.
- **Cause.** The leader looked for the committed checkpoint every 2 s, and no commit waited for that.
- **Fix.** A commit waits until the leader has listed all objects of its checkpoint, and of those since the last commit. After a gap or a mismatch, it also checks every object that the checkpoint refers to. A recovery during a mismatch starts from the committed checkpoint, since a later one can refer to the copy.
- **State files and write groups.** That listing shows neither state files nor the stripes of a write group's member. So the writer of each checkpoint object first lists those to which it is the first to refer (`ReferenceVerifier`). If one is absent, it writes no object, and logs the name.
- **Checkpoint log.** Such a region committed up to two consolidations, and the state files among them, before the leader listed them. A check by the worker proves nothing, since it lists the copy.
  So each proposal names the objects that its checkpoint needs and no committed one has needed (`ReferenceTracker`): consolidations, stripes, state files, the log's binding, and objects written instead of an append. The leader lists them before the commit.
  A recovery returns to the committed checkpoint if the log's newest one refers to a missing object.
- **Rejected.** Using a consolidation only after the leader's check would triple the appended bytes, and cover neither state files nor the writes during an outage of the log.
- **Limit.** A leader that has had no proposal of the attempt does not return to the committed checkpoint, since its own log may be from a backup and lack commits. It names the missing object, and waits for it or for `reset-sink`.
- **Tests.** `JobIsolationTest.recoversFromACheckpointThatPrecedesTheWritesToACopy`, `StoreConsistencyTest.commitsNoCheckpointWhoseStateFilesAreOnlyInACopy` and `commitsNoCheckpointOfAWriteGroupThatRefersToACopy`, `CheckpointLogSimulationTest.recoversFromNoObjectThatIsOnlyInACopyOfTheStore` and `recoversFromNoUnverifiedRecordThatRefersToACopyOfTheStore`. The fix for the log was tested only in the simulator.
- **Cost.** Each commit waits for one listing and one read of the store's identity, which on S3 are two round trips. It was not measured. A leader that cannot read the store commits nothing. A region with a checkpoint log waits up to twice per consolidation, once for new state files, and for each checkpoint that it writes to the store instead. Its workers read the index of their base once more.
  A checkpoint with new state files, or with stripes in a write group, waits for one more listing per checkpoint id in their names.
