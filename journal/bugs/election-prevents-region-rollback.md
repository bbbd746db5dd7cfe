# After an election, an upgrade with a failing region could not be rolled back

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A sink moved to a region that failed at each start, and the leader was killed. The return to the former parameters was refused.
- **Cause.** A new leader treats each complete checkpoint as committed, since its log may have lost entries. The healthy region's ended [the wait at the cut](region-upgrade-without-rollback.md).
- **Fix.** After a transfer, nothing commits unless every region's attempt has a checkpoint. So if the log is current and one attempt has none, the leader ignores those of the others. A failed listing proves nothing, and still ends the wait. An unreadable checkpoint log does not: an attempt without a checkpoint has bound none.
- **Later.** 12 of 150 seeds still failed. A deposed leader had rewritten the stored records several times, so the log seemed outdated. It now also counts as current if it has the same bases.
- **Test.** `RegionUpdateTest.rollsBackAnUpgradeWithAFailingRegionAfterElections`.
- **Cost.** An election during that wait reads the job's checkpoint logs.
