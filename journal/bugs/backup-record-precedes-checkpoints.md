# A checkpoint was read with the plan of another attempt

- **Found by** an independent test of the operator's tools (a model), in two ways. In both, 80 of 100 keys lost their totals.
- **Symptom.** A backup preceded a rescaling. After the later objects were added under `jobs/`, as advised, the job stayed stalled and its savepoint lacked state.
  And an adopted backup, whose `jobs/` was copied after a rescaling and whose `coordinator/` before it, restarted with partial state.
- **Cause.** The job record was older than the checkpoints. The savepoint described the log's last commit with the record's plan. The adopted job reused an attempt, and recovered from that number's earlier checkpoints.
- **Fix.** A record describes only its own attempt's checkpoints. The savepoint is refused, and the stall cause asks for the whole later store or `reset-sink`. A new attempt follows every attempt that has a checkpoint object.
- **Tests.** `JobIsolationTest.refusesASavepointOfACheckpointWhosePlanTheBackupLacks` and `reusesNoAttemptThatHasACheckpointInTheStore`.
- **Cost.** No further request. The later checkpoints have no plan, so the adopted job starts from the record's last checkpoint, and each sink needs `reset-sink`.
