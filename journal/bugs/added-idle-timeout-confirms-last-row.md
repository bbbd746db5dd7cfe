# After an update added the idle timeout, one misdated row confirmed another

- **Found by** an independent review of [an earlier fix](refuted-jump-confirms-last-row.md) (a model).
- **Symptom.** Two daily files ended in misdated rows. After the update, all 1,440 rows of the third were rejected as late.
- **Cause.** Only a source with an idle timeout stores which files have an accepted time, so each last row passed for a file's first.
- **Fix.** After a checkpoint without that section, each file with a log time counts as started.
- **Test.** `IdlePartitionTest.confirmsNoMisdatedLastRecordAfterAnUpdateAddsTheTimeout`.
- **Cost.** None measured.
