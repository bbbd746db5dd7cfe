# An election revives a region that the restored store lacks

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After a backup, an update added a region and the job was cancelled. The backup was restored and the job repaired. The next election cancelled it and deleted its state. Likewise, a removed region returned after a backup and then the later store were restored.

**Cause.** The replicated state kept regions that the adopted record lacked, and ignored an ended region's record of a lower version. The next leader found equal versions in the log and the store, and used the log's regions.

**Fix.** `PutRegions` removes the job's other, older regions. `RecordAdoption` raises the version of an active job's ended region if the log would ignore it. The new version exceeds those of all the job's regions in the log.

**Failed attempt.** A version above only the backup's regions left a later region with a higher one, as an independent review (a model) showed.

**Test.** `RegionUpdateTest.revivesNoRegionThatARestoredBackupLacks`, `revivesNoRegionWithANewerRecordThanThoseOfARestoredBackup` and `revivesNoRegionThatARestoredLaterStoreHasRemoved`.

**Cost.** Not measured; the change is off the data path.
