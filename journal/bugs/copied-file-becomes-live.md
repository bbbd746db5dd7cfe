# After a file is written in two steps, the rows of later files are late

**Found by** independent testing of c5f77139.

**Symptom.** With an idle timeout on a directory of exports, 70% of each later file was `LATE`.

**Cause.** Any growth with recent rows marked a file as live for good, and all idle files then followed it to the wall clock.

**Fix.** A file is live only if it gains a row that is dated after its first rows were read. All rows of a copy are older than that, however many steps it takes. A new file removes all marks, also those that 0.4.0 has stored.

**Other options.** Removing the mark at the next file is not enough, since that file's rows are late by then. Never following the clock in a directory would stop the last windows of rotated live logs, which close today.

**Test.** `IdlePartitionTest.acceptsAllRowsOfExportsThatAreWrittenInSteps` and `stopsFollowingTheClockAtALaterSequentialPartition`.

**Cost.** After a new file, time follows the clock only once some file has grown again. A producer whose clock is ahead by more than the age of its export still makes a copy look live.
