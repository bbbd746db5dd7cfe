# A file that is idle at a misdated first row has its correct rows rejected

- **Found by** an independent review of [an earlier fix](bug-refuted-jump-confirms-last-row.md) (a model).
- **Symptom.** One file's last row and the next file's first row were dated 31 days too late, but in the past. After the idle timeout, the latter's 1,439 correct rows were rejected as late. One such row suffices if it is a file's only row at the submission.
- **Cause.** An idle file's first row confirms the jumps of earlier files, and a first time before the submission counts as plausible.
- **Open.** Until its next row, this input equals a directory with one row per file, whose windows [must close](bug-misdated-last-row.md). Telling them apart by the earlier files' row counts has not been tried.
- **Test.** The expected failure `IdlePartitionTest.confirmsNoMisdatedLastRecordByAMisdatedFirstRecord`.
