# A backlog into PostgreSQL exhausts a small heap

- **Found by** independent testing of c5f77139.
- **Symptom.** A million rows of 45 bytes ended a worker of `96m` with 4 shards, and one of `192m` with 16.
- **Cause.** By the code, without a heap dump: `TableWriter.publishChunks` holds several copies of a chunk as strings, in all shards at once.
- **Open.** No fix has been tried.
- **Test.** `HeapLimitTest`, an expected failure.
