# An update before the first checkpoint accepted a truncated file

- **Found by** an independent review of the file fixes (a model).
- **Symptom.** A job failed at its start, its input was truncated, and an update corrected a parameter. It finished with 2 of 100 rows, the last with a truncated number.
- **Cause.** A failing job without a checkpoint is planned without its previous plan, so the sizes were fetched again. So were the start offsets of Kafka partitions.
- **Fix.** `Source.fetchInitialIdentities` also names each log, by its path or its topic id and partition. The leader copies the deployed identities of the same logs into the new plan.
- **Rejected.** Copying them by partition number would fail an update to another, shorter file.
- **Test.** `ChangedInputTest.keepsTheInitialSizeInAnUpdateOfAJobWithoutACheckpoint` and `updatesAJobWithoutACheckpointToAShorterFileOfTheSameName`
- **Cost.** The plan has about 17 further bytes for each partition. A file that is shortened on purpose needs `accept-log` after such an update too.
