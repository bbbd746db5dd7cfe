# A spilled reorder buffer rewrites its first chunk

- **Found by** a review of the fix for [a lagging input](lagging-versions-fill-store.md).
- **Symptom.** Once the records that wait for an offset exceed the task's buffer memory, each checkpoint that releases some writes up to 4 MiB again, or more if predecessors move between chunks.
- **Cause.** `SpilledRecords.releaseRecords` replaces each chunk that it changes with a new blob.
- **Open.** Not built. The remainder is no single range of the stored chunk, since predecessors join it and the origins advance separately. `RecordSegments` handles that only for records in memory: a chunk that the disk has refused must itself be part of a checkpoint.
- **Test.** `RecordSegmentsTest`, an expected failure.
