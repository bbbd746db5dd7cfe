# Output that returns to a backup without its progress has a gap

- **Found by** the project's own list of assumptions.
- **Symptom.** The job continues, and the rows since the backup stay missing. If instead the progress is deleted and the store returns to a backup from before the sink's first claim, the job repeats its output.
- **Cause.** [A sink compares its checkpoint with the progress](../sink-log-matching.md), and not with the output.
- **No fix is possible.** The first destination equals one whose consumer has deleted or moved the rows that it has processed, where the job must continue. In the second case, the store and the progress equal those of a job that has never published, and the output may be another writer's.
- **Not affected.** A savepoint from before the first claim is refused at absent progress.
- **Test.** `SinkProgressSimulationTest` has an expected failure for the gap, and that refusal. No test shows the repetition.
