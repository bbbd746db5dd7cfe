# Kafka: the clients, the sink's transaction and the transport

All figures here come from a virtual machine of 32 cores that other jobs overloaded (load average 50 to 140), with one broker on loopback.
They show proportions. The current figures are in `docs/reference/kafka.md`.

## Requests instead of KafkaConsumer and KafkaProducer

**Problem.** Every reading passes the source, and every alert waits for a sink transaction.

The connectors use the client library's network layer, request classes and compression streams, but not its consumer and producer. The source walks
the fetched batches through one reused view, and the sink stores finished batches in the checkpoint, so neither creates an object per record.
With `KafkaConsumer` the same backlog cost 320 to 860 CPU ns per record, against 120 to 175. The price is a dependency on classes that Kafka does not
keep stable: an upgrade of `kafka-clients` can need code changes. The tests therefore compare with Kafka's own consumer and partitioner.

## A silent bootstrap server

**Problem.** Each task builds its own settings, so after every recovery it tried the bootstrap servers from the first, and waited out the connection timeout of one that did not respond.
If that server had accepted the connection, a sink then also waited for the request timeout of the abandoned handshake.

A client now starts one more connection every 100 ms, uses the first that is ready and closes the others. Three runs each on loopback, with a listener that never responds as the first entry:

| | a new sink's first commit | a new source's first record |
| --- | --- | --- |
| no silent entry | 27 to 43 ms | 14 to 113 ms |
| one entry at a time | 10.0 to 10.1 s | 5.1 s |
| overlapping connections (kept) | 130 to 219 ms | 212 to 215 ms |

Sharing the address order between a worker's tasks was not built: a new worker would still wait.

## The source

A profile of a backlog of lz4 batches, with 39 compressed bytes per reading, gave these CPU ns per record:

| decompression | record headers | copy out of the lz4 stream | CRC | other work of the fetch thread, warm-up included |
| --- | --- | --- | --- | --- |
| 39 | 15 | 3 | 1.4 | 69 |

Decompression is native code and is the floor. The CRC was a suspect, and is negligible.

- **One limit per response instead of one per partition: kept.** With 128 KiB for each of 8 partitions and batches of 110 KiB, the broker cut a batch in every
  partition: 18% of the fetched bytes were discarded, and 284 fetches carried what fits in 78. Now the oldest partition may fill the whole response.
  The fetch thread went from 57, 56 and 53 ns per record to 40, 45 and 43, in alternating runs. Most of the rest is the kernel's copy and the buffer's allocation.
- **Decoding lz4 blocks directly: not built.** It could save only the 3 ns copy, and would duplicate the library's frame parser.
- **At a live rate the cost is per request, not per record.** In a profile of the grid job, the fetch threads took 9,700 samples and record decoding about 1,300,
  mostly in `epoll_wait`, `writev` and `read`. That is why fetches are paced at 4 ms. A longer pace would add to the alert delay directly.

## The sink

`kafka-sink.md` continues this section for a replicated cluster.

**Problem.** A transaction takes three sequential requests. Their 5th percentiles were 1.0 ms for `AddPartitionsToTxn`, 1.3 to 1.8 ms for `Produce` and 0.4 to 0.7 ms for `EndTxn`,
and the markers and the consumer's fetch follow. All of it came after the checkpoint's commit.

| option | requests after the commit | outcome |
| --- | --- | --- |
| everything after the commit (the starting design) | 3 | still the path for a backlog and after any error |
| transaction protocol 2, in which `Produce` adds its partitions | 2 | Not built. `KafkaProducer` uses it and was no faster (p50 7.1 to 9.0 ms against 6.9 to 8.8): the broker makes the same request internally. Each commit would also use an epoch, with a rollover every 27 minutes at 20 commits/s. |
| register the next transaction's partitions right after a commit | 2 | Not built: an idle sink would always hold an open transaction. |
| write at the sink's snapshot, and commit after the checkpoint | 1 | Kept. The writes overlap the upload and the Raft entry. |

The last option looks like the two-phase commit that loses output when its transaction expires (FLINK-8086). It differs in that the checkpoint still holds the batches,
and no transaction is ever resumed: a new writer aborts it and reads the progress record. It is also aborted after 2 s without a commit, so the starting design's rule,
that an outage leaves no transaction open, holds with that delay. The cost is that a rollback leaves aborted batches in the topic, which `read_uncommitted` consumers see.

A hand-written lz4 frame writer was removed in favor of Kafka's streams, which also gave the other compression types. The two were not measured against each other.

**Skipped markers.** In the fault audit, a shard hung after 2 of about 15 broker kills. The coordinator of Kafka 4.4.0 treats a partition without a leader as deleted, and completes the
transaction without its marker. The hang was the mild case: in an output partition, the next marker decides for the unmarked records too, so an abort removes committed output and a commit reveals aborted output.
`SkippedMarkerTest` reproduces both: without the repair, one topic lost its record and the other showed an aborted one. An empty transaction with the same outcome would write the markers without cluster permissions, but a crash inside it turns into an abort.
`WriteTxnMarkers` is idempotent and leaves the coordinator's record of the outcome intact, so the shard uses that. Checking only when a writer opens was not enough: after a controlled shutdown
the same writer can begin its next transaction, which erases the outcome. Each transaction therefore starts with a `DescribeProducers`, a fourth request, which also precedes the checkpoint's commit.

**Epochs.** Under protocol 1 only an initialization uses an epoch, so a rollover takes 32,766 restarts. The test makes them all.

**A leak that review found.** Kafka's parser of `sasl.jaas.config` names the token that it fails on, which can be half of an unquoted password. Its exception is now dropped.

## The transport

The starting design put markers into the topic as control records, and had the checkpoint list offset ranges by attempt. Here only batches go through Kafka, and a reference to each
takes the channel's ordinary link. That was chosen by reasoning, without building the other:

- Credits, markers and channel state stay implemented once. A marker never queues behind gigabytes in a partition.
- Nothing needs fencing or idempotence, since an unreferenced record is never delivered.
- The costs are that the workers need a direct link, and that a checkpoint holds 36 bytes per unread batch instead of one range per channel.

The first version let a marker overtake the pending writes. Every checkpoint flushes partial batches, so each would have stored those as channel state and delayed them by a whole
interval on every edge. The sender now waits for its writes, within the alignment time. Reading ahead was 4 batches per channel whatever their size; it is now the credit window in bytes.

A position includes 16 bits of the batch's checksum, because Kafka reuses offsets after a topic is recreated or an unreplicated tail is lost. That misses 1 such record in 65,536.
