# The Kafka sink on a replicated cluster

The figures come from `benchmarks/kafka`: three brokers, three replicas, and a proxy that adds a round trip between all parties. The machine had 32 cores, shared with other jobs
at load averages of 35 to 190. They show proportions, not what a real cluster achieves. The variants were temporary switches.

## KafkaProducer or our own requests

**Problem.** The hand-written producer lacked batching across checkpoints, throttling and splitting. With a 10 ms replication round trip, 100 records/s never recovered from an outage of 200 s.
`KafkaProducer` has all three, so ours had to justify itself.

With one transactional id it had no lower delay than the library (see the next section). With five it has about half. In a burst of 8 million records it took 1,170 CPU ns per record,
of which 940 are the packing before the checkpoint, against 2,650, all after it; the rates were 0.77 and 0.61 million records/s (one round after a warm-up, LZ4). It stays, and now covers those three.

## The delay of a small transaction

**Problem.** A transaction takes five replicated writes in sequence, and its id cannot begin the next before the last.

| step | round trips, without replication | on the path now |
| --- | --- | --- |
| `DescribeProducers`, for the previous markers | 1 | no: during the previous transaction |
| `AddPartitionsToTxn`, replicated | 1 | no: the same, with the partitions of the recent transactions |
| `Produce`, with the leader's check at the coordinator, replicated | 2 | from the snapshot, beside the checkpoint and the previous commit |
| `EndTxn`, replicated | 0.5 | yes |
| markers, replicated, and the consumer's fetch | 1 | yes |
| completion, replicated | 0.5 | no: the next transaction has another id |

p50 in ms from the commit notice to a consumer, in three rounds. The notice came 10 ms after the chunk. All variants ran at the same time on the same brokers, so compare within a round.
The load fell from round to round in the last two columns.

| variant | 10 ms round trip, a chunk per 25 ms | 2 ms, per 25 ms | 2 ms, per 10 ms |
| --- | --- | --- | --- |
| `KafkaProducer`, with the early write | 343, 483, 327 | 733, 143, 142 | 1,114, 293, 154 |
| one id, as in 0.1.0 | 446, 439, 420 | 638, 189, 156 | 836, 446, 141 |
| five ids | 296, 339, 209 | 452, 117, 89 | 664, 185, 99 |
| and early registration | 268, 241, 246 | 349, 90, 77 | 589, 175, 76 |
| and the next write during the commit (kept) | 197, 208, 175 | 283, 64, 49 | 341, 95, 54 |
| the same with three ids | 282, 235, 231 | 374, 84, 62 | 551, 150, 64 |
| one idempotent write without a transaction, not exactly once | 90, 79, 74 | 123, 25, 16 | 207, 119, 28 |

Commits stay in sequence, since a progress record must not commit before its predecessor. The cost of five ids is the opening: 242 to 306 ms after a crash, against 149 to 173 with one.
Several ids also allow two writers to hold one each. The Javadoc of `Transactions` has the order that excludes this.

**Publishing without transactions was rejected, although it is the quickest.** The chunks are committed by then, and a producer's sequence numbers make the append conditional.
But the fence would be the partition's producer state, which accepts any writer once it has expired (`producer.id.expiration.ms`) or the producer id has rolled over. A coordinator
that has forgotten a producer refuses it. And a new writer would learn what is published from the output's tail, which retention can delete during an outage. This was reasoned, not tested.

## A backlog or a close

**Problem.** A request holds one batch per partition, and a broker reads a connection's next request only after it has answered the last. So pipelined `acks=all` requests only queue.

| option | result |
| --- | --- |
| `acks=all` for every batch | 0.28, 0.31 and 0.37 million records/s, in chunks of 2,500 records |
| `acks=1` except for a partition's first and last batch (kept) | 0.60, 0.77 and 0.51, alternating with the above. Sequence numbers expose a lost batch in between. |
| merge batches below 16 KiB (kept) | In chunks of 100 records: 0.66 and 0.95, for about 450 more CPU ns per record. Without it, and with `acks=all`, the run was stopped after more than a minute. |
| merge all batches | Not built: offsets are inside the compressed bytes, so a whole close would be compressed twice. |

Those runs waited for the replicas once per write of 2 MiB. A transaction now waits twice in all; that step was not timed by itself.

A close on real machines is bound by bytes. On synthetic windows of 223 bytes, in batches of 2,500 and three rounds:

| compression | bytes per window | CPU ns to pack | to read |
| --- | --- | --- | --- |
| LZ4 | 64.4 | 391 to 434 | 93 to 106 |
| zstd -1 | 44.1 | 581 to 753 | 180 to 253 |
| zstd 1 (kept) | 33.7 | 613 to 793 | 186 to 254 |
| zstd 3 | 35.4 | 729 to 1,030 | 192 to 258 |

Calling zstd directly took 580 to 708 ns, too little gain to leave Kafka's stream.

## Quotas

**Problem.** A throttled connection counted as a connection timeout, and the retry wrote the same 8 MB again.

A broker throttles after it has accepted a request, and `EndTxn` uses another connection. So every write carries a progress record, and the transaction commits at the first throttle.
A backlog of 48 MB at 1 MiB/s then put 45 MB of LZ4 batches into the topic. Progress inside a chunk was not built, since a job that starts from a savepoint would have to inherit it.
A transaction that still expires doubles the timeout instead.

## A failed broker

**Problem.** A request to a silent leader waited for its 10 s timeout, after the 9 s in which Kafka fences the broker.

After a second of silence, a client now asks the other brokers for their metadata five times a second, and fails the request once that omits the broker. The source, the offset commits and the
transport share this code. The longest time without a commit, in seconds, for four publishers of each kind at once and Kafka's default settings:

| fault | sink | `KafkaProducer` |
| --- | --- | --- |
| kill of broker 1 | 13.6 to 15.0 | 12.8 to 14.3 |
| kill of broker 2 | 13.8 to 14.8 | 13.8 to 14.5 |
| kill of broker 3 | 7.7 to 7.9 | 8.1 to 8.4 |
| pause of broker 1 | 9.1, 10.4, 39.9, 40.5 | 30.6, 40.4, 60.3, 90.3 |
| pause of broker 2 | 10.6, 10.7, 10.9, 39.4 | 31.0, 39.6, 40.0, 40.0 |
| pause of broker 3 | 9.0, 9.0, 40.4, 40.5 | 31.0, 40.0, 41.1, 61.1 |

The 40 s of both clients are probably the 30 s timeout of a request between the brokers; that was not traced.

## A partial commit

**Problem.** Kafka can [commit a transaction in only some partitions](fault-testing.md#a-transaction-that-kafka-committed-in-part). Repeating the commit needs the failed writer's memory and an unexpired transaction,
so after a rollback records were lost or repeated. A new writer must find each partition's outcome from the logs alone. The rejected options were reasoned, not built.

| question | option | verdict |
| --- | --- | --- |
| how to read an outcome | `DescribeProducers` | It has no marker type, and the successor's abort marker also reaches the committed partitions. |
| | the aborted transactions of a `read_committed` fetch | Any other producer's open transaction would delay the recovery. |
| | the producer's first marker after its records, `read_uncommitted` | Chosen. |
| where to read | exact offsets in the progress record | The record would have to wait for the output's acknowledgment: one more replicated round trip. |
| | backward from the log's end | Unbounded if the write never arrived. |
| | from the writer's last acknowledged offset in the partition | Chosen. It needs no sequence numbers, and the time index skips a long run of other producers' records. |
| how to repair | copy the aborted records from the log | Compaction removes them. |
| | report the sequence before the transaction, and skip the chunks that a partition has | Chosen. The partitions that are ahead are in each progress record, so a repair can itself be partial. |

A commit has no further request, and its progress record grows by one offset for each written partition.
An opening takes two `ListOffsets` round trips and reads the transaction's bytes, for each of at most two transactions. It skips one whose chunks the checkpoint has released.

An outcome that retention has removed follows the progress record unless another partition contradicts that. Stopping instead would stop every job whose outage outlasts the retention.

`PartialCommitTest` writes such markers itself; 20 of its 23 cases fail when the recovery ignores the outcomes. Reading those of a small transaction took 3.0 ms at the median and at most 8.2 ms,
in 102 reads from one broker on loopback at a load average of 45. A large transaction was not timed.

An audit with seed 74, modified to inject 25 broker kills and 11 worker kills, had no violation. Kafka committed four transactions partially in it: three with a committed progress record, and one with an aborted one.
