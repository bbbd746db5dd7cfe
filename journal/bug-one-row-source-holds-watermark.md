# A directory with one old row holds the watermark despite its idle timeout

- **Found by** an independent review of [an earlier fix](bug-misdated-rows-span-rotation.md) (a model), which introduced it.
- **Symptom.** A union of two followed directories closed no window. One had a day of rows, and the other a single row that was 10 minutes old.
- **Cause.** While a source had no log time, only another of its files could confirm a first row that was over 5 minutes old.
- **Fix.** The idle timeout also confirms that row if the initial reporting interval explains its age at the submission: up to 1 hour plus the lateness.
- **Tests.** `IdlePartitionTest.confirmsTheOnlyRecordOfASourceIfItIsRecent` and `confirmsNoRecentFirstRecordAheadOfAnotherPartition`.
- **Cost.** A source's only row is also confirmed if it is misdated into that hour, which makes earlier rows late, as in 0.2.0.
- **Open.** An older row still waits for the source's next row. Until then, it equals a misdated row, and any window that closes could make the source's correct rows late. Following the other source's log time would reject them too. The expected failure is `closesAUnionsWindowsBeforeAnOldOnlyRecord`.
