# With one file per day, windows never close or later rows are late

**Found by** an independent test of other jobs (a model).

**Symptom.** In a followed directory the first file held the watermark. With an idle timeout, all rows of later files were late.

**Cause.** An idle partition followed the wall clock, and a new one starts at the source's time.

**Fix.** A followed directory declares `hasSequentialPartitions()`. Its idle files follow the highest log time of the source, which checkpoints carry between its tasks. A file that grows at the pace of the wall clock still follows that.

**Other attempts.** Without an idle timeout the first file still holds the watermark: it may be one meter's file, which grows again.

**Test.** `IdlePartitionTest.followsLaterSequentialPartitionsAndNotTheClock` and `followsTheClockOnceASequentialPartitionIsLive`.

**Cost.** The last window of a directory whose files are written whole closes only with the next file. The checkpoint tree's messages have a further field.
