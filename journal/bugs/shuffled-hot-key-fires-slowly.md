# A window join fires slowly for a hot key with shuffled timestamps

- **Found by** a measurement of [the merge of its segments](hot-key-window-join-order.md).
- **Symptom.** Once the segments whose timestamps overlap exceeded 1/128 of the heap, the time of a firing grew with the square of their size. The pairs were complete and in order.
- **Cause.** `SegmentMerge` buffered a share of each overlapping segment, and read the whole segment again for the next share. More segments meant smaller shares.
- **Failed attempt.** Sorting only the part of a segment that a share needs made each read cheaper, but not their number smaller.
- **Fix.** If the overlapping segments exceed the buffer, groups of them are merged to runs on the local disk, as in an external sort. The sort, and the search for a restored call, take short steps between which checkpoints pass. No format changes.
- **Test.** `SegmentMergeTest`.
- **Cost.** Such a key needs its size in local disk space while it fires, and a restore sorts it again.

CPU time from the first to the last call for one key, in the test driver with a heap of 2.5 GB. Each is one run on a shared machine.

| records | c5f77139, unordered, ms | whole sort, ms | partial sort, ms |
| --- | --- | --- | --- |
| 1 million in order | 348 | 413 | 297 |
| 1 million in random order | 401 | 749 | 533 |
| 4 million in random order | 1,226 | 9,914 | 3,974 |
| 2 million with 8 timestamps in random order | 926 | 2,447 | 2,409 |

Time of the whole run, with the storing of the records, for one key in random order. The heap was 2.5 GB, on 4 cores of a shared machine. The first two rows preceded a cheaper comparator.

| records | c5f77139, unordered, s | partial sort, s | external sort, s |
| --- | --- | --- | --- |
| 4 million | 7.1 | 12.4 | 13.1 |
| 4 million | 7.9 | 12.8 | 14.8 |
| 8 million | 13.6 | 31.2 | 21.7 |
| 8 million | 15.0 | 26.2 | 19.5 |
