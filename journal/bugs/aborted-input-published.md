# The Kafka source read records of aborted transactions

**Found by** an independent review of the Kafka connector (a model).

**Symptom.** While a broker was down, one producer aborted consecutive transactions. The broker caught up and became the leader, and a job then published 460 rows for 420 committed ones. `KafkaConsumer` returned aborted records too.

**Cause.** A follower that appends many batches at once stores too high a `lastStableOffset` in its transaction index.
Kafka's `TransactionIndex.collectAbortedTxns` ends at the first entry whose `lastStableOffset` reaches the end of the fetch, so the response's `abortedTransactions` is incomplete. `FetchedBatches` trusted that list.

**Fix.** `TransactionIndex` takes each transaction's outcome from its producer's next marker. A batch is skipped if that or the broker's list says so, and a response is accepted only up to the first batch without a known marker.
If that is less than half of it, the partition scans ahead and fetches the batches again. The scan is `read_uncommitted`, since another producer's open transaction can hold the last stable offset below the marker. Scans alternate with the leader's other fetches.

The index keeps no records, and at most 4,096 open or aborted transactions. It starts again at the first one that did not fit, and after a change of the leader, since replicas compact separately.
If a scan reaches the confirmed high watermark without the marker of a stable batch, the broker's list decides.

**Rejected.**

- Markers in the same response alone miss the last transactions of a fetch, which are those that the list omits.
- A smaller fetch does not repair the list: an index entry before the fetch offset also ends the search.
- A synchronous scan with `LogScanner` is shorter, but a large transaction would block the task's other partitions and its offset commits.

**Test.** `AbortedInputTest`.

**Cost.** The end of a fetch that splits a transaction is transferred again, and a transaction that exceeds a fetch about twice. A live read of overlapping transactions can take two more round trips. Throughput was not measured. Topics without transactions need no further request.
