# `--allow-repeated-output` accepts a destination that has lost output

**Found by** an independent test of the operator's tools (a model).

**Symptom.** PostgreSQL was restored from a backup that preceded a savepoint. The restored job published after the gap, and looked healthy.

**Cause.** With that option and no inherited chunk, a shard continues no predecessor, so it never compared the predecessor's progress with the savepoint.

**Fix.** `ProgressCheck.checkSavepointOutput` compares them before the first claim, and the job stops until the destination is restored or `reset-sink` runs.

That first fix missed a job with another name, and a sink that is not a `ClaimableSink`. `ShardClaimer.checkSavepointOutput` now reads the original's progress for them, by a withdrawn claim under its name or a writer with its id.

**Tests.** `SinkProgressSimulationTest.stopsAPermittedRepetitionAtLostOutput` and `stopsAPermittedRepetitionWithoutThePredecessorsProgress`, and `continuesAPermittedRepetitionInACompleteOrNewDestination` against needless stops.

**Cost.** The first claim may search the destination's history. If the original still runs, its Kafka or custom writer may have to reconnect. In a new Kafka destination, the read creates an empty progress topic with the original's name.
A staging destination with older progress under that name needs `reset-sink`. A destination without any progress of the original still counts as a new one, which the option permits.
