# A restored job with a custom sink reported absent progress

**Found by** an independent test of the connectors (a model).

**Symptom.** A job from a savepoint with unpublished output restarted before its first publication, or was replaced by its own savepoint. It then needed `reset-sink`, although the destination was intact.

**Cause.** The opening of a sink that is not claimable displaces the predecessor's progress, and only a publication records the job's own. In between, the progress was only in memory.

**Fix.** The shard writes it to the store before that opening, as `DisplacedProgress`, and reads it if the predecessor is fenced.
A savepoint with unpublished output carries these objects as `DisplacedProgressCopies`, since another cluster's store lacks them.

**Test.** `SinkProgressSimulationTest.publishesInheritedChunksAfterARestartThatFollowsTheFirstOpening`, the even seeds of `repeatsNoInheritedChunkInTheSavepointOfARestoredJob`, and `RestoreDestinationTest.findsDisplacedProgressInAnotherCluster`.

**Cost.** For a savepoint with unpublished output: one small object per shard under `restores/`, one in the savepoint, and one listing for each job whose output it may hold. Not measured.
