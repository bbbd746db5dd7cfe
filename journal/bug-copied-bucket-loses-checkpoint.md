# Checkpoints committed although a worker wrote to a copy of the bucket

- **Found by** an independent test of the core (a model), after the manual had stated it as a limit.
- **Symptom.** One worker's endpoint began to serve a copy of the bucket, and that worker was killed. The store lacked the committed checkpoint, so the job could not recover.
- **Cause.** The leader looked for the committed checkpoint every 2 s, and no commit waited for that.
- **Fix.** A commit waits until the leader has listed all objects of its checkpoint, and of those since the last commit. After a gap or a mismatch, it also checks every object that the checkpoint refers to. A recovery during a mismatch starts from the committed checkpoint, since a later one can refer to the copy.
- **What remains.** The listing does not show the state files of a write group's member whose own endpoint alone is the copy, nor the last two consolidations of a region with a checkpoint log. Checking those at each commit means reading all manifests, or the wait for the store that the log exists to avoid. Recovery then stops at the missing object, which is in the copy. `StoreConsistencyTest.commitsNoCheckpointWhoseStateFilesAreOnlyInACopy` is an expected failure.
- **Test.** `JobIsolationTest.recoversFromACheckpointThatPrecedesTheWritesToACopy`.
- **Cost.** Each commit waits for one listing and one read of the store's identity, which on S3 are two round trips. It was not measured. A leader that cannot read the store commits nothing. A region with a checkpoint log waits once per consolidation.
