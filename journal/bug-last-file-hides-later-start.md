# The last file's first row hides those of the other files

- **Found by** an independent review of [an earlier fix](bug-refuted-jump-confirms-last-row.md) (a model), which introduced it.
- **Symptom.** A directory gained three files of one row each, at hours 10, 20 and 5. A temporal join emitted none in the 35 s observed.
- **Cause.** A jump is compared only with the first row of the highest partition.
- **Open.** The tasks would have to share each first time that exceeds those of all later partitions, which has not been built. The earlier fix stays, since its bug rejected correct rows, and this one only delays them.
- **Test.** The expected failure `IdlePartitionTest.confirmsAJumpByAnyLaterPartition`.
