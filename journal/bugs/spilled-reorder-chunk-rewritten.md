# A spilled reorder buffer rewrites its first chunk

- **Found by** a review of the fix for [a lagging input](lagging-versions-fill-store.md).
- **Symptom.** Once the records that wait for an offset exceed the task's buffer memory, each checkpoint that released some wrote up to 4 MiB again, or more if predecessors move between chunks.
- **Cause.** `SpilledRecords.releaseRecords` replaced each chunk that it changed with a new blob.
- **Fix.** A release reads the first chunk into memory anyway. Once it has changed that chunk, the chunk stays there, and `RecordSegments` refers to the stored ranges of its remainder. A later chunk is still written again when a predecessor leaves it.
- **Test.** `RecordSegmentsTest.storesAtMostThreeTimesTheSpilledBytes`: the store receives 1.9 to 3.0 times the input, and 10 of its 12 seeds failed before.
- **Cost.** Two copies of that chunk stay on the heap, normally of at most 4 MiB each. Further releases from it read neither the disk nor the store.
