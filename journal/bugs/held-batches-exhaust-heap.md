# Held batches exhaust the heap

**Found by** an independent test of the changes to event time (a model).

**Symptom.** After a pause, 24 partitions each delivered 60 records of 150 KB. All three workers of 512 MiB ran out of memory.

**Cause.** Since [large runs wait for their decision](ambiguous-time-jumps.md), each partition kept its first 4 MiB on the heap, and each snapshot encoded them again.

**Fix.** Beyond 256 KiB, every record of 1 KiB or more is spilled. A partition holds at most 1.25 MiB on the heap.

**Test.** `TimeJumpFilterTest.keepsFewLargeRecordsOnTheHeap`.

**Cost.** More held records pass the local disk. [Smaller records](small-held-records-exhaust-heap.md) needed a further limit.
