# `--allow-repeated-output` accepts a destination that has lost output

**Found by** an independent test of the operator's tools (a model).

**Symptom.** PostgreSQL was restored from a backup that preceded a savepoint. The restored job published after the gap, and looked healthy.

**Cause.** With that option and no inherited chunk, a shard continues no predecessor, so it never compared the predecessor's progress with the savepoint.

**Fix.** `ProgressCheck.checkSavepointOutput` compares them before the first claim, and the job stops until the destination is restored or `reset-sink` runs.

**Still open.** A job with another name reads only the progress of that name, and a sink that is not a `ClaimableSink` shows only the job's own.
Reading the original's takes a claim or a writer in its name, which can fence it while it still runs. That was not attempted.

**Tests.** `SinkProgressSimulationTest.stopsAPermittedRepetitionAtLostOutput`, and the expected failure `stopsAPermittedRepetitionWithoutThePredecessorsProgress`.

**Cost.** The first claim may search the destination's history.
