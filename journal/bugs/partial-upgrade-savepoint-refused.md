# The savepoint of a partly committed upgrade was refused

- **Found by** an independent test of recent fixes (a model).
- **Symptom.** An update added a shared source, and one region failed as it started. The job's savepoint was refused with "operators can move between regions only at equal offsets", even with its own JAR and parameters.
- **Cause.** A savepoint has only the plans of its checkpoints, so the new source [seemed to move](partial-upgrade-locks-region.md) to the failing region.
- **Fix.** If the restore has the savepoint's code digest, its plans count as the deployed ones.
- **Test.** `PartialUpgradeTest.restoresASavepointWithANewSharedSourceThatOneRegionHasCommitted`.
- **Cost.** None.
- **Failed attempt.** With other code or parameters, an operator counted as deployed if a region with a higher attempt had stored it. But any restart raises a region's attempt, and a plan describes only its own region.
  A restore that gave a region a copy of an old join then started it without versions, as an independent review (a model) showed. The attempt was withdrawn, and `refusesToStartAnEmptyCopyOfAnOperatorWhoseRegionHasRestarted` fails with it.
- **Open.** A correction takes a `job update` after the restore. A fix must store each region's deployed operators in the savepoint.
  `restoresTheSavepointOfAPartialUpgradeWithCorrectedParameters` and `restoresTheSavepointOfAPartialUpgradeThatHasAlsoMovedASink` are expected failures.
