# A zeroed object of a pinned savepoint stopped all collection

- **Found by** an independent review of the savepoint fixes (a model).
- **Symptom.** No later checkpoint was deleted, and the warning named `formatVersion=0` instead of the savepoint.
- **Cause.** The version was checked before the header's checksum, so the damage passed for another format.
- **Fix.** The checksum is verified first.
- **Test.** `CheckpointPinTest.collectsWhatIsNewerThanADamagedSavepoint`.
- **Cost.** None.
