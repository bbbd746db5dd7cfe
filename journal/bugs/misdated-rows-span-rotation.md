# A file that is idle at a misdated first row has its correct rows rejected

**Found by** an independent review of [an earlier fix](refuted-jump-confirms-last-row.md) (a model).

**Symptom.** One file's last row and the next file's first row were dated 31 days too late, but in the past. After the idle timeout, the latter's 1,439 correct rows were rejected as late. One such row sufficed if it was a file's only row at the submission.

| cause | fix | test in `IdlePartitionTest` |
| --- | --- | --- |
| An idle file's first row confirmed the jumps of all earlier files. | It confirms only those of files without an accepted row, as in a directory with one row per file. | `confirmsNoMisdatedLastRecordByAMisdatedFirstRecord` |
| The idle timeout took any first time before the submission for plausible. | The file follows the source's log time, and its row is judged against that. While the source has none, another file's first row must reach that time, unless it is [recent](one-row-source-holds-watermark.md). | `confirmsNoMisdatedFirstRecordAtTheSubmission`, `confirmsNoMisdatedFirstRecordOfTheOnlyPartition` |

**Cost.** If a file ends just after an unusual pause, its last rows wait until a later file has an accepted time. A file's only row at the submission closes no window if it is old and far ahead of all other files.

**Open: two files are idle with only misdated rows.** The later one confirms the earlier one's lower time. Until their next rows, this input equals a directory with one row per file, whose windows [must close](misdated-last-row.md).
The row counts of the files before them do not tell the two apart: [such files](last-file-hides-later-start.md) can follow a full one too. The expected failure is `confirmsNoMisdatedFirstRecordByAnother`.

Requiring more files only moves the limit: if `n` correct files publish a window after a finite silence, so do `n` misdated files with the same rows, and their later rows cannot change it.

**Open: the source feeds a temporal join.** It holds a file's only row at the submission, which may be the file's only version, and [confirms it after 1 s of silence](trusted-early-jump.md). The expected failure is `confirmsNoMisdatedFirstRecordBeforeAJoin`.
An attempt let that file follow the source's log time instead, as without a join. The test passed, but correct input never got its last output: `confirmsTheOnlyRecordOfALaterPartitionBeforeAJoin` failed.
That input is a prefix of the misdated one. It needs all output before the row's time after a finite silence, while the misdated one adds rows to that output after a longer silence. So no rule is right for both.

**Closed** by [own time or reject](../own-time-or-reject.md): no file's first row confirms another's, and no silence confirms one before a join. Files of one row each declare `withoutJumpConfirmation()`.
