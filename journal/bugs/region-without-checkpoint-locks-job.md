# A region that failed before its first checkpoint blocked every update

- **Found by** an independent test of the core (a model).
- **Symptom.** `job update` and `job resume` with the corrected parameter were refused with "operators can move between regions only at equal offsets". Only `job cancel` remained.
- **Cause.** `RegionPlans` took a region without a checkpoint for an added one, which copies the positions of the other regions.
- **Fix.** The region starts its sources from their start, and its windows and joins do not count as new on a running source. Moving its sinks to a region that has read the source is refused: that silently skipped records.
- **Rejected.** Accepting the transfer at unequal offsets would skip the records that the other regions have read.
- **Test.** `RegionUpdateTest.startsARegionWithoutACheckpointAtTheStartOfItsSource` and `refusesToMoveTheSinksOfARegionWithoutACheckpoint`
- **Cost.** None.
