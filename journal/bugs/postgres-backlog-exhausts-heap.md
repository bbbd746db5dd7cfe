# A backlog into PostgreSQL exhausts a small heap

- **Found by** independent testing of c5f77139.
- **Symptom.** A million rows of 45 bytes ended a worker of `96m` with 4 shards, and one of `192m` with 16.
- **Cause.** A chunk can be as large as its task's memory, and `TableWriter` held about 15 copies of it as strings and rows, in all shards at once.
- **Fix.** A request has at most an eighth of the task's memory. The rows of a larger chunk are parsed as they are sent, in several requests of one transaction.
- **Test.** `LargeChunkTest` and `HeapLimitTest`.
- **Cost.** Below 4 MiB of task memory, a backlog takes more requests. A worker that is paused between two of them holds its shard's lock for up to 30 s.
  With `2g` on a shared machine, a million rows took 10.8 to 11.3 s including the set-up, against 11.5 to 12.2 s in release 0.4.0, in three alternating runs.
