# Another cluster refuses a savepoint whose output was published

- **Found by** the author of [the fix within one cluster](bug-publication-invalidates-savepoint.md) (a model), and confirmed in the simulator.
- **Symptom.** A sink was down from the job's last restart until its savepoint, and `job cancel` then published the output. A cluster with another store refuses the restore as a repetition.
- **Cause.** The progress is beyond the savepoint's publication limit. Only the first cluster's store records that these chunks are the savepoint's own (`CheckedChunks`).
- **Open.** Ignoring the limit [skips output after a backup's adoption](bug-savepoint-drops-publication-limit.md). A fix needs the chunks' digest in each sink's progress, which changes the connector API.
  Cancelling with `--allow-dropped-output` avoids the refusal, and the restore publishes the output.
- **Test.** `SinkProgressSimulationTest.restoresASavepointWhoseOutputAnotherClusterHasPublished` is expected to fail.
