# A window join passes a hot key's records in segments

- **Found by** a review of [the order of window lists](window-list-reorders-equal-timestamps.md). **Open.**
- **Symptom.** Beyond 128 KiB of one key in a pane, a sliding window's `join` passes records of a later pane before some of an earlier one. Every pair is still emitted once.
- **Cause.** `RecordSegments` moves the excess to separate lists, so that a firing decodes one at a time. Each is sorted on its own, and they follow the key's own lists.
- **Options.** None is built. Sorting all records needs the heap that the segments save. A merge reads a segment for each record if segments overlap, and one side is read once for each record of the other. Either also changes the call indexes in stored checkpoints.
- **Test.** `WindowListOrderTest.joinsAHotKeyInOffsetOrder` is an expected failure.
