# A custom sink repeated output after two restores

**Found by** an independent test of the connectors (a model).

**Symptom.** `job cancel` published a savepoint's output. The restored job stopped before its first claim, and the restore of its savepoint published that output again.

**Cause.** A sink that is not claimable was opened only as the last predecessor. Its sequence of 0 was taken to mean that no inherited chunk was published.

**Fix.** `ShardClaimer` first reads the progress of the jobs from which that one has inherited chunks. It [stores the result](custom-sink-absent-progress.md) before the next opening displaces it.

**Test.** `SinkProgressSimulationTest.repeatsNoInheritedChunkInTheSavepointOfARestoredJob`, with its odd seeds.

**Cost.** One opening and one request to the store for each such job.
