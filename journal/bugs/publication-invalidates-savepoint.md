# Publishing a savepoint's output made the savepoint refused

- **Found by** a review of the cancellation (a model), and confirmed in the simulator.
- **Symptom.** A job was stopped with a savepoint while a sink was down, and cancelled once it worked. The restore was refused as a repetition. So was the savepoint of a restored job that never committed, if its stop had published inherited output.
- **Cause.** The attempt that only publishes recorded its own number and job in the progress, like one that continues the job. It also published beyond the savepoint's publication limit, and the record of that was deleted with the job.
- **Fix.** Such an attempt writes as the job and attempt that the savepoint names (`Deployment.findWriterOrigin`). It records the end of a limit under a digest of the chunks (`CheckedChunks`), which outlasts the job.
  Another cluster [reads that digest from the progress](published-savepoint-refused-elsewhere.md).
- **Rejected.** Ignoring a later attempt in the progress: it is the only evidence that the job of an unkeyed sink runs again and has not published yet.
- **Tests.** `SinkProgressSimulationTest.restoresASavepointWhoseOutputTheCancellationHasPublished` and `restoresTheSavepointOfAJobThatHasOnlyPublishedInheritedOutput`.
- **Cost.** With a publication limit, one empty object and one more read of the unpublished chunks for each shard.
