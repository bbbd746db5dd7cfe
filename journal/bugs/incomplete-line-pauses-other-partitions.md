# A file that ended in an incomplete line paused other source tasks

- **Found by** an independent test (a model).
- **How it showed.** A silent file ended without a line break. Another task stopped 30 s of event time after that file's last row, and its alerts with it.
- **Cause.** The bytes of the incomplete line counted as unread records, so the silent partition looked like a backlog that other tasks must not outrun.
- **Fix.** Bytes in which the reader has found no complete record count as unread only once the file's size changes.
- **Test.** `GrowingInputTest.countsNoIncompleteLineAsAnUnreadRecord`.
- **Cost.** None. The incomplete line still holds the watermark.

**The runtime's part.** A limit lapsed only if its whole task read nothing. Now a partition that has not been read for 2 s sets none, whatever its source reports (`IdlePartitionTest.pausesNoTaskForABacklogThatIsNotRead`).
