# A directory with one old row holds the watermark despite its idle timeout

- **Found by** an independent review of [an earlier fix](misdated-rows-span-rotation.md) (a model), which introduced it.
- **Symptom.** A union of two followed directories closed no window. One had a day of rows, and the other a single row that was 10 minutes old.
- **Cause.** While a source had no log time, only another of its files could confirm a first row that was over 5 minutes old.
- **Fix.** The idle timeout also confirms that row if the initial reporting interval explains its age at the submission: up to 1 hour plus the lateness.
- **Tests.** `IdlePartitionTest.confirmsTheOnlyRecordOfASourceIfItIsRecent` and `confirmsNoRecentFirstRecordAheadOfAnotherPartition`.
- **Cost.** A source's only row is also confirmed if it is [misdated into that hour](recent-only-row-misdated.md).

**Open: an older row still waits for the source's next row.** No rule is right for both of these inputs, whatever the row's time `T` is:

1. The row is correct, and no other follows. The windows before `T` must be published after some finite time.
2. The row is misdated. After a longer silence than that, correct rows for those windows follow, and must be counted in them.

Until the publication, the inputs have the same rows and timing in all sources, so the other source's log time is no evidence either. A published window is final.
The row's age only selects which input fails: 1 for an old row, whose output waits, and 2 for a recent one.
The expected failure `closesAUnionsWindowsBeforeAnOldOnlyRecord` is input 1. `confirmsNoMisdatedFirstRecordOfTheOnlyPartition` is input 2 with the same row.

**Closed** by [own time or reject](../own-time-or-reject.md): input 1 waits, which is late and not wrong. `job status` names the jump and `withoutJumpConfirmation()`, which declares the row correct.
