# The gap check of a sink that is not claimable accepts an earlier job's progress

**Found by** an independent review of the sink progress fixes (a model).

**Symptom.** A database went back to the first job's progress. The second job's savepoint, restored with `--allow-repeated-output`, continued after the gap without an error.

**Cause.** A writer with the second job's id reports sequence 0, as in a new destination.

**Fix.** `ShardClaimer.checkPublishedSequence` first opens writers with that id and attempt 0. If one with job sequence 0 is fenced, and one with the job's own is not, the progress is an earlier job's.

**Test.** `SinkProgressSimulationTest.stopsAPermittedRepetitionAtTheProgressOfADisplacedJob`.

**Cost.** Up to two more writers at such a restore. A sink that fences no earlier job shows nothing but the sequence. A [staging destination](staging-restore-false-gap.md) with an earlier job's progress needs `reset-sink`.
