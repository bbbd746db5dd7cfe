# The savepoint of a partly committed upgrade was refused

- **Found by** an independent test of recent fixes (a model).
- **Symptom.** An update added a shared source, and one region failed as it started. The job's savepoint was refused with "operators can move between regions only at equal offsets", even with its own JAR and parameters.
- **Cause.** A savepoint has only the plans of its checkpoints, so the new source [seemed to move](bug-partial-upgrade-locks-region.md) to the failing region.
- **Fix.** If the restore has the savepoint's code digest, its plans count as the deployed ones.
  With other code or parameters, a region's plan counts as deployed if it gains only operators that are newer than its checkpoint, and that stay in their other regions. A checkpoint's plan describes the whole job, and so shows which are newer.
- **Test.** `PartialUpgradeTest.restoresASavepointWithANewSharedSourceThatOneRegionHasCommitted` and `restoresTheSavepointOfAPartialUpgradeWithCorrectedParameters`.
- **Cost.** None.
- **Open.** An assembled checkpoint describes only its own region. A failing region has one if a restore has both moved a sink and added the source. A correction then takes a `job update` after the restore.
  `restoresTheSavepointOfAPartialUpgradeThatHasAlsoMovedASink` is an expected failure.
