# A dead worker's Kafka transaction stays open during a coordinator outage

**Found by** a review of the manual (a model). It promised that no transaction stays open for more than 2 s without a majority.

**Symptom.** A worker dies after it has written a chunk, and no majority replaces it. The transaction stays open for `kafka.transaction.timeout.ms`, 60 s by default, and up to 10 s more.
Meanwhile `read_committed` consumers of its partitions get no later record of another shard or producer. Nothing is lost or repeated.

**Cause.** The writer aborts its own transaction after 2 s. Otherwise only its successor or Kafka's timeout ends it.

**Open.** No change in Weir can keep the 2 s. If the dead worker was the only one, no process is left to act, and Kafka looks for expired transactions only every 10 s by default (`transaction.abort.timed.out.transaction.cleanup.interval.ms`).

| attempt | result |
| --- | --- |
| A timeout of 2 s, with that default | Three transactions stayed open for 7.7 to 8.7 s. Each one that needs more than 2 s, as on a slow link, could expire. |
| Writing only after the checkpoint's commit (not built) | A worker can still die between its write and its commit, and all output waits for the write. |
| Other workers abort the transaction (not built) | It needs a survivor with that sink, which cannot tell a dead worker from a slow one without a leader, and would fence a healthy writer. |

Lowering both of those settings shortens the wait.

**Test.** `KafkaSinkTest.endsTheTransactionOfADeadWriterWithinSeconds`, an expected failure.
