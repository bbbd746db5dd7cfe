# A savepoint is refused after `reset-sink` and `job cancel`

- **Found by** an independent test of the sinks (a model).
- **Symptom.** PostgreSQL's progress was deleted, and the job stopped with a savepoint. After `reset-sink`, `job cancel` published its output. The restore was refused, and `--allow-repeated-output` repeated 40 of 120 rows.
- **Cause.** An attempt that only publishes [records the end of the publication limit](publication-invalidates-savepoint.md), but not if it has a repair.
- **Attempt.** It recorded `CheckedChunks` then too. Its test was not run to the end, so it was not kept. It would not cover an unkeyed shard without unpublished chunks, for which the repair's progress counts as a continuation.
- **Open.** A complete fix needs progress that marks an attempt as only publishing.
- **Test.** `SinkProgressSimulationTest.restoresASavepointWhoseOutputWasPublishedAfterAReset` and `restoresASavepointWithAnIdleUnkeyedSinkAfterAResetAndACancellation` are expected failures.

**Closed** by [log matching](../sink-log-matching.md): a claim or a reset keeps the chunks' ids, and a later attempt alone is no continuation.
