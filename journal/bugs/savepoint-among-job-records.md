# A savepoint among the job records left the cluster without a leader

- **Found by** an independent test of the interfaces (a model).
- **Symptom.** After `savepoint create --to STORE/coordinator/jobs/backup`, every new leader failed with an `ArrayIndexOutOfBoundsException`.
- **Cause.** Adoption decoded the last object of every directory below that prefix as a job's record, and any failure ended the leadership period.
- **Fix.** [Such a location is refused](savepoint-inside-job-prefix.md). Adoption ignores objects that are not named like a record. A damaged record stops only its job, whose name stays reserved and whose commands name the object.
- **Test.** `JobIdentityTest.ignoresOtherObjectsAmongTheRecords` and `adoptsTheOtherJobsBesideADamagedRecord`.
- **Cost.** None.
