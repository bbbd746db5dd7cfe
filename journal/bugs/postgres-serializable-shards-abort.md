# PostgreSQL shards aborted each other under `serializable`

- **Found by** a reading of the sink during independent testing of c5f77139, and reproduced against a server.
- **Symptom.** With `default_transaction_isolation = serializable`, overlapping transactions of two shards failed with "could not serialize access". Each was retried on a new connection, so the output stayed exact.
- **Cause.** The server scans the small progress table sequentially, so each shard's update read the rows of all others.
- **Fix.** Such a session's transactions set `enable_seqscan = off`, and read their own row through its index.
- **Rejected.** Running them as `read committed`: triggers that rely on the database's level would lose it without an error.
- **Test.** `IsolationLevelTest`.
- **Cost.** Under `serializable`, the queries of triggers also prefer indexes. An update that moves a progress row to another page can still conflict, and is retried.
