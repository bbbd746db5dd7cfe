# A trial's savepoint repeated the original job's output

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A trial restored a savepoint to a staging directory, while the original job continued. The trial's savepoint was then accepted for the production directory, and repeated four rows.

**Cause.** Any destination of another name counted as a new one, whose earlier owner a first claim displaces.

**Fix.** `RestoreCheck` refuses such a destination if it has progress under the savepoint's progress name, from a job that the savepoint does not continue.
Two jobs number their chunks independently, so no exact continuation is possible.

**Test.** `SinkProgressSimulationTest.refusesATrialsSavepointAtTheDestinationOfTheOriginalJob`.

**Cost.** A return to a former destination needs `--allow-repeated-output`.

**Open.** `RestoreDestinationTest` has an expected failure for each of two cases. Neither fix has been attempted.

- A sink that is not claimable shows an earlier job's progress only to a writer that opens as that job. The trial's savepoint no longer names the original.
- A trial with another job name and `--allow-repeated-output` has its own progress name, and a claim reads only one name.

Both need the original's identity in the stored `ShardOwnership`, which drops its predecessors once its own progress is recorded.
