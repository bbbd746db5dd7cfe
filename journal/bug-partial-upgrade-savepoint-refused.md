# The savepoint of a partly committed upgrade was refused

- **Found by** an independent test of recent fixes (a model).
- **Symptom.** An update added a shared source, and one region failed as it started. The job's savepoint was refused with "operators can move between regions only at equal offsets", even with its own JAR and parameters.
- **Cause.** A savepoint has only the plans of its checkpoints, so the new source [seemed to move](bug-partial-upgrade-locks-region.md) to the failing region.
- **Fix.** If the restore has the savepoint's code digest, its plans count as the deployed ones.
- **Test.** `PartialUpgradeTest.restoresASavepointWithANewSharedSourceThatOneRegionHasCommitted`.
- **Cost.** None.
- **Open.** With other code or parameters, a new source cannot be told from a moved one, so a correction takes a `job update` after the restore.
  `restoresTheSavepointOfAPartialUpgradeWithCorrectedParameters` is an expected failure.
