# A new job accepted deleted progress after it had published

- **Found by** a review of the assumptions of c5f77139.
- **Symptom.** A sink was down while the first checkpoints committed. It returned and published, the workers restarted before the next checkpoint, and the progress was deleted. The job published those rows again.
- **Cause.** Only a checkpoint recorded the first claim, and a shard without one accepts absent progress.
- **Fix.** The shard writes a marker to the store between its first claim and its first publication. A restored shard with chunks and without a recorded claim reads it. Waiting for a checkpoint instead would block an attempt that only publishes.
- **Test.** `SinkProgressSimulationTest.stopsIfProgressIsDeletedBeforeACheckpointHasTheFirstClaim`.
- **Cost.** One empty object for each shard of a new sink, whose first publication waits for the store.
