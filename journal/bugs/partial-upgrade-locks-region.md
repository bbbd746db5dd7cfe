# An upgrade of a shared source that failed in one region could not be corrected

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** An update added or replaced a shared source. One region committed, and the other failed as it started. A corrected parameter was refused as a move between regions.
  The rollback was refused too, even if only the failing region read that source.
- **Cause.** `RegionPlans` compared only the plans of the regions' checkpoints, so the new source seemed to move to the failing region. And each plan describes the whole job, so the region that had committed reported the old source as removed.
- **Fix.** An operator that a region has deployed, but that its checkpoint lacks, starts empty again. An operator is checked against the description of a region that has its state.
  A region that has committed a source's removal takes the failing region's copy at a rollback. That has the same positions if the attempts of both regions started from a cut.
- **Open.** Otherwise the rollback is refused, and the correction keeps all state. If the removal had no cut, the region's positions are stored nowhere, and the failing region's would repeat or skip records. After a restart of the committing region, its record no longer shows the cut. A removed join or window does not return either, since it would lack the records that its other sources have read since.
  `rollsBackASharedSourceAfterARestartOfTheRegionThatHasCommitted` is an expected failure.
- **Test.** `PartialUpgradeTest`
- **Cost.** Not measured.
