# Held records below 1 KiB exhaust the heap

**Found by** an independent test of the changes to event time (a model).

**Symptom.** After a pause, 64 partitions each delivered 950 records of 470 bytes with one timestamp. A worker of 256 MiB ran out of memory.

**Cause.** [The limit](held-batches-exhaust-heap.md) was for each partition and exempted small records, and each snapshot encoded them again.

**Fix.** All partitions of a task count against its share of the worker's buffers (`HeldRecordBudget`). Beyond it, each partition's records are spilled as one blob. A record that is only queued behind spilled ones gets the log time that it has without them, since the copies of a shared source spill at different offsets.

**Rejected.** One blob for each small record needs about as much heap as the record.

**Test.** `SpilledHeldRecordsTest` and `SpilledJumpTest.joinsEachSmallRecordOnceWhileWorkersRestart`.

**Cost.** Snapshots have the section `time-jump-batches` instead of `time-jump-spills`, which is still read. A held record's time and offset stay on the heap, about 70 KB for a full run.
