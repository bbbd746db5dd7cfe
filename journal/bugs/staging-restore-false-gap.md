# A trial restore to a staging destination reports lost output

**Found by** an independent review of the sink progress fixes (a model).

**Symptom.** A job ran against a staging database, and then in production. Production's savepoint, restored to staging with `--allow-repeated-output`, stopped with "progress has gone back".

**Cause.** `ProgressCheck.checkSavepointOutput` took any earlier job's progress for a backup of the savepoint's destination.

**Fix.** A shard's checkpoint has the job that its first claim has displaced. A later job's progress cannot be in a backup of that destination, so it is no gap.

**Still open** if staging's job precedes the displaced one, since an old backup has the same progress. That is assumed if the displaced job is unknown: for a sink that is not claimable, a job of 0.2.0, or a first claim whose attempt ended before its next checkpoint. `reset-sink` continues.

**Rejected.** Comparing server ids, or omitting the check under another job name, would accept a real gap, such as that of an old dump on a new server.

**Tests.** `SinkProgressSimulationTest.continuesAPermittedRepetitionInAStagingDestination`, and the expected failure `continuesInAStagingDestinationWhoseJobPrecedesTheDisplacedOne`.

**Cost.** One more field in the shard's checkpoint section. If a job has started in a destination without progress, a backup from before that progress was deleted counts as another destination.
Its gap is then not reported, which is still open: `reportsTheGapOfABackupFromBeforeTheProgressWasDeleted` is an expected failure.

**Closed** by [log matching](../sink-log-matching.md): every mismatch is refused and prints both positions, and `--reset-sink` overrides all of them. Weir no longer guesses which destination it sees.
