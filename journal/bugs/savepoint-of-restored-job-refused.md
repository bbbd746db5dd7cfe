# The savepoint of a restored job that never committed was refused

**Found by** an independent test of the operator's tools or of the core (a model).

**Symptom.** A restored job failed before its first commit, and was stopped with a savepoint. That savepoint needed `--allow-repeated-output`, although nothing had been published.

**Cause.** The job claimed its shards when it started. Without a checkpoint, its savepoint did not know of that claim.

**Fix.** A restored shard checks the progress at its start, and claims it after the first commit.

**Failed attempts.** Two reproductions on real processes with a failing function passed on 0.2.0. One with a wrong input file, whose source fails at its start, shows the fault.

**Test.** `SinkProgressSimulationTest.continuesAfterRestoredJobsThatNeverCommitted`.

**Cost.** The first publication of a restored job waits for the claim.
