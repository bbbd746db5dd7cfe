# A dead broker of the `kafka` transport stopped a job that looked healthy

**Found by** an independent test of the status and metrics (a model).

**Symptom.** No record passed the edge, while the job had fresh commits and no stall cause.

**Cause.** A task reported only the cause of its source or sink, and the transport only logged its retries.

**Fix.** `EdgeLog.getStallCause` returns the last error while operations wait, and a task reports that of its edges.

**Test.** `SourceStallTest.namesTheErrorOfAnEdgesAppend` and `CheckpointLogSimulationTest.reportsTheStallOfAnEdgeLog`.

**Cost.** None.
