# The Kafka source read records of aborted transactions

**Found by** an independent review of the Kafka connector (a model).

**Symptom.** While a broker was down, one producer aborted consecutive transactions. The broker caught up and became the leader, and a job then published 460 rows for 420 committed ones. `KafkaConsumer` returned aborted records too.

**Cause.** A follower that appends many batches at once stores too high a `lastStableOffset` in its transaction index.
Kafka's `TransactionIndex.collectAbortedTxns` ends at the first entry whose `lastStableOffset` reaches the end of the fetch, so the response's `abortedTransactions` is incomplete. `FetchedBatches` trusted that list.

**Open.** A batch's outcome must come from its producer's next marker, which may lie in a later fetch, or beyond the last stable offset.

**Test.** `AbortedInputTest`, an expected failure.
