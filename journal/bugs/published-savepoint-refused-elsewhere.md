# Another cluster refuses a savepoint whose output was published

- **Found by** the author of [the fix within one cluster](publication-invalidates-savepoint.md) (a model), and confirmed in the simulator.
- **Symptom.** A sink was down from the job's last restart until its savepoint, and `job cancel` then published the output. A cluster with another store refuses the restore as a repetition.
- **Cause.** The progress is beyond the savepoint's publication limit. Only the first cluster's store records that these chunks are the savepoint's own (`CheckedChunks`).
- **Fix.** The attempt that only publishes also stores the chunks' digest in the progress (`ProgressMetadata`). Before `RestoreCheck` refuses a savepoint, it copies that record to its own store and checks again.
- **Rejected.** Ignoring the limit [skips output after a backup's adoption](savepoint-drops-publication-limit.md).
- **Test.** `SinkProgressSimulationTest.restoresASavepointWhoseOutputAnotherClusterHasPublished`.
- **Still open** for a custom sink that stores no metadata, whose sequence cannot tell these chunks from those of another history. `restoresASavepointWhoseOutputAnotherClusterHasPublishedWithoutAClaim` is expected to fail.
- **Cost.** With a publication limit, that attempt reads the unpublished chunks once more for each claim.

**Closed** by [log matching](../sink-log-matching.md): every sink stores the chunks' ids, which the savepoint has too.
