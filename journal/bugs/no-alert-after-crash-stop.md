# A job that was stopped after crashes raised no alert

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** `job status` showed `STOPPED (stalled)` with the cause, but no documented alert rule fired.
- **Cause.** The metrics omitted the stall of every stopped job.
- **Fix.** Every job has `weir_job_stalled`. It is 0 after an operator's stop.
- **Test.** `AlertRuleSimulationTest.firesForAJobThatIsStoppedAfterCrashesUntilAnOperatorStopsIt`.
- **Cost.** One more series for each stopped job.
