# An upgrade that added a failing region could not be rolled back

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A sink moved to a new region, whose tasks failed as they started. The return to the former parameters was refused, and the sink stayed down.
- **Cause.** `main` committed beyond the cut, and operators move only at a cut.
- **Fix.** After a transfer, no region commits until each has completed a checkpoint, and a recovery in that time returns to the cut. The rollback then finds all regions there.
  The wait [outlasts an election](election-prevents-region-rollback.md).
- **Rejected.** Merging regions at unequal offsets: the operators of the one ahead would have to skip records, also across watermarks that have already passed.
- **Test.** `RegionUpdateTest.rollsBackAnUpgradeWhoseNewRegionFailsBeforeItsFirstCheckpoint`
- **Cost.** After an update that moves operators, all output waits for the slowest restore, and stops while a region fails, as in a job of one region.
