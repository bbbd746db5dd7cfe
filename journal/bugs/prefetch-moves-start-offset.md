# A restore lost the prefetched first records of a Kafka partition

- **Found by** an independent review of the stored start offsets (a model). No release has the bug.
- **Symptom.** A partition was added while its task had a backlog. After a stop or a worker's death, 29 of its first 30 records were missing.
- **Cause.** A parameter of `PartitionIdentity.addBatches` shadowed the component `startOffset`, so each fetch moved the stored start.
- **Fix.** The parameter has another name.
- **Test.** `PartitionIdentityTest`.
- **Cost.** None.
