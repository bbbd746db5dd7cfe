# A savepoint after a backup's adoption skipped unpublished output

- **Found by** an independent test of the fix for [a store from a backup](older-store-skips-output.md) (a model).
- **How it showed.** A cluster adopted an older store while the destination was down. The job was stopped with a savepoint, and restored once the destination was back. The totals were 1, 2 and 8 instead of 1 to 8, without an error.
- **Cause.** `PublicationLimit` ignored a stored limit in a job from a savepoint. The destination's other chunks then counted as the staged ones with the same sequences.
- **Fix.** The limit bounds the chunks that the savepoint's job may have published, so progress beyond it refuses the restore. `--allow-repeated-output` then publishes all staged chunks.
  The savepoint records the markers of removed limits as `LimitRemovals`, and such a limit does not apply.
- **Failed attempts.** Applying every stored limit refuses a correct savepoint whose job removed the limit after its checkpoint.
  With the markers alone, seed 8 of `publishesWhatTheDestinationLacksOfASavepoint` was refused: a worker that had not yet learned of the stop removed the limit after the savepoint, and published.
  So the savepoint writes a fence before it lists the markers, and a writer lists the fences after it writes its marker.
- **Tests.** `SinkProgressSimulationTest.refusesASavepointWhoseChunksWereStagedBeforeTheProgressCheck`, and `continuesASavepointWhoseLimitWasRemovedAfterItsCheckpoint` against false refusals.
- **Cost.** A savepoint with unpublished output has one more object, and leaves an empty one under `coordinator/limit-fences/`. The removal of a stored limit takes one more listing.
