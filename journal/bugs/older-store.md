# A store from a backup blocked all jobs

- **Found by** an independent test of operations (a model).
- **Symptom.** After the store was restored from a backup, the leader's period ended five times a second. No repair or submission worked, and the status blamed a change of leader.
- **Cause.** A missing committed checkpoint, like any error in the search for a base, ended the period. The log also ignored the store's lower record versions and attempts.
- **Fix.** That search changes nothing, so its errors now fail only the region, which retries and shows the cause. It never selects an older checkpoint by itself: `reset-sink` accepts the loss. Adoption writes a version above the log's, and the next attempt follows the log's last commit. A job whose checkpoints cannot be listed no longer blocks the adoption of the others.
- **Test.** `JobIsolationTest`: `continuesFromABackupOfTheStoreAfterAReset`, `startsAnotherJobWhileTheStoreLacksACommittedCheckpoint` and `leadsWhileTheCheckpointsOfOneJobAreUnreadable`.
- **Cost.** None.
