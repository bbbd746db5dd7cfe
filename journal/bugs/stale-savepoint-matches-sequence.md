# A stale savepoint's sequence matches that of another history

**Found by** a test of an open lead in the simulator (a model). It has not been run on real processes.

**Symptom.** The store returned to a backup from before a savepoint, the progress was deleted, and the job continued after `reset-sink`. The savepoint was then accepted without `--allow-repeated-output`, although the destination held other chunks under its sequences.

**Cause.** The progress counted only [the resets that lowered its sequence](repeated-output-false-gap.md).

**Fix.** It also counts a reset of progress that is absent or has gone back, and stores the last chunk of the checkpoint from which that reset starts. An earlier savepoint is refused once the sequence exceeds that chunk.

**Rejected.** Counting alone refused the job's own savepoint if no checkpoint followed the reset.

**Tests.** `SinkProgressSimulationTest.refusesAStaleSavepointAfterAResetWithoutProgress` and `restoresASavepointThatFollowsAResetWithoutACheckpoint`.

**Cost.** Version 2 of the progress metadata, written only after such a reset.

**Open** if the progress records no reset: for a sink that stores no metadata, or if the store and the destination return to backups of the same time. The progress then equals that of the savepoint's own job. `refusesAStaleSavepointAfterTheStoreAndTheDestinationAreRestored` is an expected failure. The first case follows from the code, and has not been reproduced.
Counting a reset that leaves the sequence unchanged has not been tried, and would miss a backup of the whole cluster, which needs no reset. A complete fix needs a digest of the published chunks in each publication, which `SinkWriter` cannot store.

**Closed** by [log matching](../sink-log-matching.md): an attempt after a restored backup draws a new id for its chunks. Only two histories that both precede release 0.4.0 stay indistinguishable.
