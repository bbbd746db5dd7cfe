# Retention in an added partition was not detected

- **Found by** an independent test of operations (a model).
- **Symptom.** A partition was added while the job was stopped, and lost its first 3 records. The job resumed without them and was healthy.
- **Cause.** `SourcePositions` started each partition without a stored position at the log's present start.
- **Fix.** An added partition gets the [identity of a log that starts at 0](first-records-expire-undetected.md). `skip-removed` and `earliest` also cover such a partition if no checkpoint has it.
- **Test.** `PositionRepairTest.detectsRetentionInAnAddedPartition`.
- **Cost.** Those repairs fetch the partition count.
