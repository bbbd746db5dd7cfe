# A window join fires slowly for a hot key with shuffled timestamps

- **Found by** a measurement of [the merge of its segments](hot-key-window-join-order.md). **Open.**
- **Symptom.** Once the segments whose timestamps overlap exceed 1/128 of the heap, the time of a firing grows with the square of their size. The pairs are complete and in order.
- **Cause.** `SegmentMerge` buffers a share of each overlapping segment, and reads the whole segment again for the next share. More segments mean smaller shares.
- **Partial fix.** Each read had allocated and sorted all records. `SortedSegment` keeps them encoded, and runs only the steps of a quicksort that the share needs. The number of reads is unchanged, and records with equal timestamps gain nothing.
- **Not tried.** Storing each segment in sorted blocks, which changes the format or writes state during a firing.
- **Test.** `SortedSegmentTest`, and an expected failure in `SegmentReadCountTest`.

CPU time from the first to the last call for one key, in the test driver with a heap of 2.5 GB. Each is one run on a shared machine.

| records | c5f77139, unordered, ms | whole sort, ms | partial sort, ms |
| --- | --- | --- | --- |
| 1 million in order | 348 | 413 | 297 |
| 1 million in random order | 401 | 749 | 533 |
| 4 million in random order | 1,226 | 9,914 | 3,974 |
| 2 million with 8 timestamps in random order | 926 | 2,447 | 2,409 |
