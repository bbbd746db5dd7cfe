# An upgrade of a shared source that failed in one region could not be corrected

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** An update added or replaced a shared source. One region committed, and the other failed as it started. A corrected parameter was refused as a move between regions.
  The rollback was refused too, even if only the failing region read that source.
- **Cause.** `RegionPlans` compared only the plans of the regions' checkpoints, so the new source seemed to move to the failing region. And each plan describes the whole job, so the region that had committed reported the old source as removed.
- **Fix.** An operator that a region has deployed, but that its checkpoint lacks, starts empty again. An operator is checked against the description of a region that has its state.
- **Open.** A rollback to a source is still refused if a region that would read it has committed its removal, since that region's positions are gone. The correction keeps all state.
  The failing region's positions are no substitute, since the regions can have been at unequal offsets. `rollsBackASharedSourceWhoseRemovalARegionHasCommitted` is an expected failure.
- **Test.** `PartialUpgradeTest`
