# A lost worker's incomplete request blocked its PostgreSQL shard

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A worker was lost while it sent rows. Its backend kept the lock on the progress, and each claim ended in a lock timeout.
- **Cause.** `idle_in_transaction_session_timeout` stops at a request's first message.
- **Fix.** After a lock timeout, a valid claim terminates the backend that has locked the shard's row, if that waits for its client within a request.
- **Rejected.** TCP keepalives reach only a proxy or a pooler.
- **Test.** `TableErrorTest.terminatesOnlyALockHolderWithAnIncompleteRequest`.
- **Cost.** The shard waits for one lock timeout, 30 s by default. The sink's role must have the privileges of the backend's login role.
