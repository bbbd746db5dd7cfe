# A store snapshot during `divert-record` loses the record

**Found by** an independent review of the sink progress fixes (a model).

**Symptom.** An atomic snapshot fell between the diverting claim and the diversion. After its restore the job continued without an error, and the record was in neither the table nor `diverted/`.

**Cause.** [The marker](backup-drops-diverted-record.md) preceded the records whose presence it was to prove.

**Fix.** `ShardPublisher.publishAcceptedRecords` stores the refused records and aborts the publication. The retry's claim writes a further marker, and only then is the chunk published.

**Rejected.** A marker after the publication: a crash before it would stop a job whose store is complete.

**Test.** `SinkProgressSimulationTest.divertsARecordAgainAfterABackupIsRestored`.

**Cost.** Each chunk with refused records is written twice, with one more claim and marker.
