# Three ways past the gap check of `--allow-repeated-output`

**Found by** an independent review of [that check](repeated-output-accepts-gap.md) (a model).

**Symptom.** PostgreSQL was restored from a backup that preceded the savepoint. The job published after the gap once `take-over-sink` had run or its own savepoint was restored, and at once if the backup preceded an upgrade by savepoint.

**Cause.** A repair and a restore dropped the predecessors that the shard did not continue, and the check with them. The check also took the progress of an earlier job for a new destination.

**Fix.** If the progress name and the destination's name are unchanged, `ShardState.passTo` adds check-only predecessors, which remain until the progress is recorded. An owner that precedes one with published output counts as lost output.

**Tests.** `SinkProgressSimulationTest.keepsTheGapCheckAfterATakeOverOrASecondSavepoint` and `stopsAPermittedRepetitionAtTheProgressOfAnEarlierJob`, and `ProgressCheckTest.checksAPermittedRepetitionForLostOutput`.

**Cost.** A stored predecessor may have `lastSequence=-1`. A destination of the same name on another server needs `reset-sink` if an earlier job of the same name owns it.
