# A window join passed a hot key's records in segments

- **Found by** a review of [the order of window lists](window-list-reorders-equal-timestamps.md).
- **Symptom.** Beyond 128 KiB of one key in a pane, a window's `join` passed some later records before earlier ones. Every pair was still emitted once.
- **Cause.** `RecordSegments` moves the excess to separate lists, so that a firing decodes one at a time. Each was sorted on its own, and they followed the key's own lists.
- **Fix.** `SegmentMerge` merges them by timestamp and position. Overlapping segments first divided a buffer of 1/128 of the heap, and were read again for the rest; they are now [sorted through the local disk](shuffled-hot-key-fires-slowly.md).
- **Format.** A segment of format 5 stores each value's length, so that the merge decodes nothing to compare positions. A side with a segment of format 4 keeps the former order, to which a stored call index can refer.
- **Rejected.** Sorting all records needs the heap that the segments save.
- **Test.** `SegmentMergeTest`, `HotKeyUpgradeTest`, and the two hot keys of `WindowListOrderTest`.
- **Cost.** One byte for each record in a segment, and the CPU time below, from the first to the last call for one key in the test driver. The machine was shared. The table is of the first merge, whose time grew with the square of the overlapping segments' size. Keys without segments take the same path as before.

| records | heap | c5f77139, ms | merged, ms |
| --- | --- | --- | --- |
| 50,000 in random order | 1 GB | 63, 50, 85 | 129, 69, 143 |
| 1 million in order | 1 GB | 215, 173, 207 | 481, 462, 468 |
| 1 million in random order | 1 GB | 405, 479, 280 | 2,161, 2,083, 1,242 |
| 4 million in random order | 1.5 GB | 961 | 13,401 |
