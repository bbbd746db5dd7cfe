# A recovery undid `reset-time` in tasks that were still loading

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A job was stopped, repaired and resumed, and a worker was killed while its state loaded. The repair showed `APPLIED`, but each new timer fired at once: 10 healthy pings gave 10 outages.
- **Cause.** A task that loads in the background stores its base's snapshot again. The first commit ended the repair, and the next attempt restored the future watermark.
- **Fix.** With a pending `reset-time`, a task loads its state before it starts, as after an update.
- **Test.** `ResetStateTest.keepsAResetAcrossARecoveryFromItsFirstCheckpoint`. All of 60 seeds failed without the fix.
- **Cost.** The repair loads all state from the store, where it rolled back in memory before. Not measured.
