# One job's unwritable record left the cluster without a leader

- **Found by** a review of the code (a model), and confirmed in the simulator.
- **Symptom.** The store refused writes under one job's `coordinator/jobs/` directory. After an election no command had an answer, and no job committed.
- **Cause.** A leadership period starts with a write of each active job's record, and ended if any failed.
- **Fix.** If 16 writes fail while the store accepts another object after each, the period continues without that job (`RecordFence`). Commands on the job name the cause. The leader repeats the write every 2 s, and starts a new period once it succeeds.
- **Test.** `JobIsolationTest.leadsWhileTheRecordOfOneJobIsUnwritable`.
- **Cost.** The job is absent from `job list` meanwhile. The new period fails the commands that are in progress.
