# A confirmed savepoint lacked a region's state

- **Found by** an independent test of the coordinator (a model).
- **Symptom.** An update removed a region while the savepoint's location answered its first write slowly. After the restore, a count continued with 1 instead of 101. A stop at that time made the savepoint pass for that of a stopped job.
- **Cause.** A job accepts other requests once its checkpoints are pinned. The leader read its regions and records only after it had written [the claim](two-savepoints-one-location.md).
- **Fix.** It reads them together with the pins.
- **Related.** A deposed leader could list and delete its successor's pins, which failed that savepoint. It now confirms its term between the listing and the deletion.
- **Test.** `RegionUpdateTest.savesARegionThatAnUpdateRemovesDuringTheSavepoint`, `SavepointSafetyTest.recordsThatAJobContinuedIfItStopsDuringTheSavepoint` and `keepsAPinThatADeposedLeaderListsLate`.
- **Cost.** None.
