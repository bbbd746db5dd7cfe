# A trial's savepoint repeated the original job's output

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A trial restored a savepoint to a staging directory, while the original job continued. The trial's savepoint was then accepted for the production directory, and repeated four rows.

**Cause.** Any destination of another name counted as a new one, whose earlier owner a first claim displaces.

**Fix.** `RestoreCheck` refuses such a destination if it has progress under the savepoint's progress name, from a job that the savepoint does not continue.
Two jobs number their chunks independently, so no exact continuation is possible. A sink that is not claimable does not show that progress, and a trial with `--allow-repeated-output` has its own progress name.

**Test.** `SinkProgressSimulationTest.refusesATrialsSavepointAtTheDestinationOfTheOriginalJob`.

**Cost.** A return to a former destination needs `--allow-repeated-output`.
