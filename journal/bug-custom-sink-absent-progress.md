# A restored job with a custom sink reported absent progress

**Found by** an independent test of the connectors (a model).

**Symptom.** A job from a savepoint with unpublished output restarted before its first publication, or was replaced by its own savepoint. It then needed `reset-sink`, although the destination was intact.

**Cause.** The opening of a sink that is not claimable displaces the predecessor's progress, and only a publication records the job's own. In between, the progress was only in memory.

**Fix.** The shard writes it to the store before that opening, as `DisplacedProgress`, and reads it if the predecessor is fenced.

**Test.** `SinkProgressSimulationTest.publishesInheritedChunksAfterARestartThatFollowsTheFirstOpening`, and the even seeds of `repeatsNoInheritedChunkInTheSavepointOfARestoredJob`.

**Cost.** One small object per shard under `restores/`, for a savepoint with unpublished output.

**Open.** Another cluster lacks that object, and still reports absent progress: `RestoreDestinationTest.findsDisplacedProgressInAnotherCluster` is an expected failure. The savepoint would have to carry a copy, which has not been attempted.
