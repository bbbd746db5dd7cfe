# One misdated row confirms another at the end of a daily file

**Found by** an independent review of [an earlier fix](misdated-last-row.md) (a model).

**Symptom.** A followed file was idle at a row that was 60 days ahead, which its next rows refuted. The next file ended in a row that was 31 days ahead. All 1,440 rows of the third file were rejected as late.

**Cause.** The highest jump at which any file had been idle confirmed all lower ones, also after its refutation. Two files with misdated last rows had the same effect.

**Fix.** A jump counts only while it is undecided, only for earlier files, and only if it is the lowest time of a file without an accepted one. Checkpoints store which files have an accepted time.

**Rejected.** Removing only the refuted jumps leaves two misdated last rows to confirm each other.

**Test.** `IdlePartitionTest.confirmsNoMisdatedLastRecordByARefutedJump`, and the two tests after it.

**Cost.** The section `sequential-jumps` has an integer per file. If several files end just after the same unusual pause, their last rows wait for further input. A later file that is idle with only misdated rows still confirms a lower jump: that input equals the start of a directory with one row per file.
