# `take-over-sink` overwrote another job's rows in a segment

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A restored job had published 50 rows. After the original job took the sink back, none of them remained.
- **Cause.** A job that inherits chunks continues in the original's segment. The original later wrote at its own stored length, and assumed that any bytes there were its own interrupted write.
- **Fix.** A writer compares the bytes at a chunk's position before it writes. If they differ, it stores progress that points after the last segment, and continues there. Zeros count as unwritten, since a power loss can leave them.
- **Rejected.** Starting a segment whenever the file is longer repeats the rows of every interrupted write.
- **Test.** `SegmentRecoveryTest.keepsTheRowsOfARestoredJobAfterATakeOver`; `fillsTheZerosThatAPowerLossLeft` guards the other side.
- **Cost.** One read of the progress file for each chunk, and a read of the segment only where it is longer than the progress.
