# A savepoint after a backup's adoption skips unpublished output

- **Found by** an independent test of the fix for [a store from a backup](bug-older-store-skips-output.md) (a model).
- **How it showed.** A cluster adopted an older store while the destination was down. The job was stopped with a savepoint, and restored once the destination was back. The totals were 1, 2 and 8 instead of 1 to 8, without an error.
- **Cause.** `PublicationLimit` ignores a stored limit in a job from a savepoint. The destination's other chunks then count as the staged ones with the same sequences.
- **Open.** No fix has been built. Applying the limit to every restore would refuse correct savepoints whose job removed it after their checkpoint: the marker of that removal is only in the first cluster's store. The savepoint has to record the markers.
- **Test.** The expected failure `SinkProgressSimulationTest.refusesASavepointWhoseChunksWereStagedBeforeTheProgressCheck`.
