# The last file's first row hides those of the other files

- **Found by** an independent review of [an earlier fix](refuted-jump-confirms-last-row.md) (a model), which introduced it.
- **Symptom.** A directory gained three files of one row each, at hours 10, 20 and 5. A temporal join emitted none in the 35 s observed.
- **Cause.** A jump was compared only with the first row of the highest partition.
- **Fix.** The tasks share each first time that exceeds those of all later partitions.
- **Test.** `IdlePartitionTest.confirmsAJumpByAnyLaterPartition`.
- **Cost.** The checkpoint tree's messages carry a list instead of one time. It has one entry unless the times of undecided files descend.
