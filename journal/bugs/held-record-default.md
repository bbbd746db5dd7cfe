# An update gave zero to an added component of records that a source held

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** Three held tariffs got `percent=0`, and three hours of bills had 0 cents.
- **Cause.** The plan did not know the source's record type, and the restore checked only for removed components, by failing the job.
- **Fix.** The plan has the schema of each source that can hold records, and an update is checked against it before anything changes. The restore applies the same rule, for a savepoint of an earlier release.
- **Rejected.** Decoding the held bytes again: the decoder belongs to the reader, and for CSV to the file's header.
- **Test.** `StateUpdateTest.refusesToChangeARecordThatASourceHolds` and `dropsAComponentOfAHeldRecordWithConsent`
- **Cost.** The rule also applies while no record is held.
