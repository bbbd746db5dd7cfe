# A misdated last row of a daily file makes the next files late

**Found by** an independent test, by reading (a model).

**Symptom.** A followed directory's first file ended in a row with the wrong month. All 2,880 rows of the next two files were rejected as late.

**Cause.** The idle timeout confirmed each jump before the wall clock, although the rows of [such files](daily-files.md) are all in the past.

**Fix.** It confirms a jump only if the file's reporting interval explains it, if it had the present time when it was read, or if another file has a later time. The steps of the idle time set no reporting interval while a jump waits.

**Rejected.** Confirming only up to the highest log time would close no window in a directory with one row per file.

**Test.** `IdlePartitionTest.confirmsNoMisdatedLastRecordOfASequentialPartition`, and the three tests after it.

**Cost.** If a file ends within 3 rows or 5 s of an unusual pause, the windows before those rows wait for the next file. The checkpoint tree's messages have a further field.
