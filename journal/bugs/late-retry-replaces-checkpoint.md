# A late retry replaced the checkpoint that the next attempt had restored

- **Found by** the simulator, at seed 1003192 of `store-outage`.
- **Symptom.** After a recovery, a blob of the base checkpoint failed its checksum. The checkpoints that referred to it could not be restored either.
- **Cause.** A failed write had taken effect, and the recovery chose that checkpoint. The worker kept the object for its retries in a map of the job, which the next attempt's first write cleared. A retry that was already under way then built the object anew, without the blobs that the next attempt had stored, and so with other offsets.
- **Fix.** The object belongs to the write that retries it, and the map is gone.
- **Test.** `CheckpointWriteTest.repeatsTheBytesOfAFailedWriteAfterAnotherAttemptsWrite`. The simulated store reports each checkpoint object that is replaced with other bytes.
- **Cost.** None.
