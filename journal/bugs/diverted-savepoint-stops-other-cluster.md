# Another cluster stops at a savepoint that was published with a diversion

**Found by** an independent review of the sink progress fixes (a model).

**Symptom.** After `job stop --savepoint`, `divert-record` and `job cancel`, the restore in another cluster stopped with "records may have been diverted". The advised `reset-sink` repeated output.

**Cause.** [The check of diversions](backup-drops-diverted-record.md) required the marker in a store on which the diverting job had never run.

**Fix.** `MetadataClaim` requires the marker only in a store with that job's record.

**Test.** `SinkProgressSimulationTest.checksTheDiversionsOfASavepointOnlyInTheStoreOfItsJob`.

**Cost, still open.** A backup from before the job's submission counts as another cluster's store: the job's diverted records are only in the store that it has replaced.
No error reports them: `reportsADiversionThatABackupFromBeforeTheSubmissionLacks` is an expected failure.

**Closed** by [log matching](../sink-log-matching.md): every store needs the diversion's marker, and the refusal names the objects to copy.
