# A task that loaded its state raised no alert

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** After 25 s without output from a loading task, `weir_job_stalled` was 0 and the watermark lag 2.2 s.
- **Cause.** Such a task takes part in checkpoints, so the job kept committing.
- **Fix.** A job is stalled if not all of its tasks run 10 s after the attempt's start. Any other cause takes precedence.
- **Test.** `LoadingStatusTest`.
- **Cost.** A long load after a recovery raises the stall alert.
