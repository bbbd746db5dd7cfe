# A locked table made each shard leak a connection a minute

- **Found by** an independent test of the connectors (a model).
- **How it showed.** 4 shards had 16 backends after a lock of 195 s.
- **Cause.** The driver closed the socket after 60 s, which a backend that waits for a lock does not notice.
- **Fix.** Each transaction, including a claim, sets a local `lock_timeout` of half the socket timeout, unless the server's is lower.
- **Rejected.** A `statement_timeout` would also end slow statements that make progress.
- **Test.** `TableErrorTest.endsALockWaitBeforeTheSocketTimeout`.
- **Cost.** A lock wait above 30 s is retried.
