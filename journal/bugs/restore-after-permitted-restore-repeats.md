# A restore repeated the output of an earlier, permitted one

**Found by** an independent test of the operator's tools or of the core (a model).

**Symptom.** A savepoint was restored with `--allow-repeated-output` under another name, and then without the option. All 8 rows appeared twice.

**Cause.** The first job kept its progress under its own name and forgot the savepoint's job, so it left no record of the restore.

**Fix.** It keeps the predecessor until its first claim, only to record the restore.

**Test.** `SinkProgressSimulationTest.repeatsNothingInARestoreAfterAPermittedOne`.

**Cost.** One object for each shard of such a restore.
