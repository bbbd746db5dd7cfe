# Three buffers had no limit in bytes

- **Found by** reading the code for [the list of buffers](../../docs/internals/memory.md). None was seen to end a process.
- **Cause.** A registry's decoder kept every schema that it had read. A Kafka chunk builder kept a buffer for each partition, and each in time had the size of the hot one. A coordinator read any number of JARs of 128 MiB at once.
- **Fix.** `SchemaBudget` evicts the oldest schemas. The builder drops its idle buffers beyond four times its largest chunk. `UploadBudget` makes further uploads wait.
- **Test.** `SchemaRegistryTest.fetchesASchemaAgainAfterItsEviction`, `BatchChunkBuilderTest` and `UploadBudgetTest`.
- **Cost.** A record with an evicted schema waits for the registry. A slow upload of a large JAR [can delay another large one](stalled-upload-blocks-submissions.md).
