# A trial's savepoint repeated the original job's output

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A trial restored a savepoint to a staging directory, while the original job continued. The trial's savepoint was then accepted for the production directory, and repeated four rows.

**Cause.** Any destination of another name counted as a new one, whose earlier owner a first claim displaces.

**Fix.** A shard's checkpoint lists its `FormerDestinations`, each with a progress name. `ShardClaimer` refuses a new destination that has progress under one of those names, from a job that the savepoint does not continue.
Two jobs number their chunks independently, so no exact continuation is possible.
The check also precedes the first claim, since an update before the first checkpoint can change the destination.

**Rejected.** Probing a sink that is not claimable: a writer that is not fenced displaces the original job. Such a sink is refused at every former destination.

**Tests.** `SinkProgressSimulationTest.refusesATrialsSavepointAtTheDestinationOfTheOriginalJob`, and those of trials in `RestoreDestinationTest`.

**Cost.** One more checkpoint section for a restored shard. A return to a former destination needs `--allow-repeated-output`; for a sink that is not claimable, even if it has been emptied.

**Open** where the trial's savepoint cannot identify the original's destination:

- The trial ran on 0.2.0 or earlier, which stored no such list. Only a claimable sink with the original's progress name is then checked.
- The sink is not claimable, and the original's savepoint names no destination, or the same as the trial's. `refusesTheSavepointOfATrialWhoseOriginalNamesNoDestination` is an expected failure. Refusing this would also refuse every move of such a job to a new destination.

**Closed** by [log matching](../sink-log-matching.md): a trial's chunks have other ids than the original's, for every sink. Histories that diverged before release 0.4.0 have no ids, so a savepoint of such a trial is compared by its job, and refused.
