# A worker's shutdown left its prepared transaction open

**Found by** independent testing of large closes. 0.4.0 has it too.

**Symptom.** After `cluster stop` or SIGTERM during a close, consumers waited for other producers' records until the Kafka transaction timed out, after 60 s by default.

**Cause.** At a shutdown, a shard ignores later commits, and the worker exits once the committed output is confirmed. Nothing ended the transaction with the uncommitted output.

**Fix.** The shard starts no further preparation, and discards the prepared output before it reports that it is ready.
A shard whose destination is failing still does not delay the exit, and neither does one that needs more than 2.5 s. Its transaction ends like that of [a dead worker](dead-worker-transaction-stays-open.md).

**Test.** `PreparedOutputTest.leavesNothingPreparedAtAShutdown`.

**Cost.** One request at the shutdown.
