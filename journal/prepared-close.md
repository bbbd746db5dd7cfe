# Writing a close to Kafka before its commit

**Problem.** At [the full size](full-size.md), the publication of a close took 1.3 to 2.4 s after its commit. A shard prepared at most 8 MiB or its share of the heap, for at most 1 s, and only from its snapshot on.

## Design

A shard appends its output to one transaction, in packs of 1 MiB, as it arrives. `IncrementalWriter` is the interface, and `ChunkPreparer` has the limits.

| question | answer | rejected, by reasoning alone |
| --- | --- | --- |
| what may share a transaction | Uncommitted chunks of one checkpoint. Each staged chunk is in the shard's next snapshot, so writing can start before that. | Chunks of two checkpoints: the first could not commit alone. |
| when to start | With the first pack, if all earlier checkpoints of the shard have committed and the interval is at most 500 ms. Otherwise at the snapshot. | Always at once: behind a slow checkpoint, the transaction would expire. |
| memory | A call has at most 8 MiB or the task's share, plus a pack. The writer keeps no chunk, and packs spill as before. | A larger limit: the share is about 7 MB at the full size, and a shard's close 8.3 MB, or 36 MB on one machine. A lazy list: it could read from the store inside a transaction. |
| the order of calls | `SinkOperator.Publication` is deferred, idle or running, and `ChunkPreparer.Preparation` is what the writer holds. `commitTransaction` checks published < written ≤ committed. | |
| the expiry | 2 s after the last write, or 3 s after the first. That was the worst case before: 1 s of writing, and then 2 s. | A longer one for slow checkpoints. A shard cannot tell them from an outage, since the leader contacts a worker only every 10 s. |

**Costs.** The bound is the same, but large transactions now come closer to it, and consumers wait behind them for other producers' records. The manual said 2 s, without the writing, and now names both limits.
A checkpoint that commits more than 3 s after its first output is written twice. Independent testing saw that without a fault, with workers of 112 MB and S3 on an overloaded machine:
42 to 62% of a close of 48 MB was written twice in three of six closes, against at most 10% in 0.4.0. Other records waited 2.5 to 2.9 s, against 0.8 to 4.1 s. The closes took 5.0 to 8.4 s, against 8.5 to 10.6.

## Results

**At the full size,** with windows of 60 s, in s after the close is due. The builds also differ in [the close's checkpoint](close-checkpoint.md) and other changes, and the last two sections below came later. Output was exact in the verified sixteenth.

| build | the last shard has published, in the first two closes | window delay: p50, largest |
| --- | --- | --- |
| c5f77139 | 5.2, 4.3 | 3.3, 4.9 |
| this design, first run | 3.4, 2.8 | 3.1, 4.5 |
| second run | 3.9, 2.6 | 2.9, 4.2 |

The shards started to write after 0.2 to 0.7 s, and no transaction expired. In the second run's second close, the commit came after 1.9 s. Five partitions were complete after 1.2 to 1.8 s, and three after 2.1 to 2.6 s.

**Consumers gain far less than the publication.** They can read nothing before `EndTxn`, and then need about a second for a partition's million records. Before, they read while the shard wrote.
So a close of one checkpoint on 8 partitions takes its commit plus that second, whatever the sink does.

**On one machine,** `benchmarks/grid delay --rate 750000 --duration 80` on 12 cores, beside other work on the remaining 20. The builds differ only in this design, and output was exact.

| run | the last window's delay in each close, s | p99 of the input's acknowledgment, ms |
| --- | --- | --- |
| before | 3.24, 1.94 | 1,029 |
| after | 10.7 in the warm-up, 1.83, 1.53 | 142 |
| after | 17.3, 2.43 | 2,546 |
| before | ended by its time limit | |

These runs show no gain and no loss. The load itself was late, and the two long closes had a watermark 4 s late and publications of at most 0.1 s. The target of 1.2 s was not shown.

Two runs with S3 killed a worker, and silenced the store and the leader, at the time of a close. The second had three brokers. Both were exact, and too overloaded to measure delays.

## Spilled packs were read from the store

In the runs at the full size, every shard began its `EndTxn` 200 to 500 ms after its publication had started, in multiples of about 220 ms. One or two packs had spilled,
and a spill file was released once its checkpoint was stored. The first 64 MiB of a shard now [keep their files](bugs/spilled-output-read-from-store.md). The gain was not timed by itself.

## The write

`benchmarks/workloads/kafka close` writes a million windows to each partition, from four new writers, in chunks of 89 records. These runs had two partitions, three brokers on 12 cores of their own,
and a round trip of 12 ms, which makes a replicated write take 30 ms. The variants were temporary switches. Each group is the slowest shard's time in ms, in a new JVM and two further rounds.

| bytes of a partition ahead of its replicas | time | another producer's write meanwhile: p50, largest |
| --- | --- | --- |
| 1 MiB, as before | 1,855, 1,504, 1,419; 1,442, 1,390, 1,268 | 33 to 46; 91 |
| **2 MiB** | 1,355, 1,170, 1,212; 1,200, 1,116, 1,070 | 36 to 40; 78 |
| 4 MiB | 1,184, 1,094, 1,076; 1,085, 1,039, 973 | 34 to 39; 64 |
| no limit | 1,117, 1,008, 984 | 37 to 39; 64 |
| 2 MiB, with 16 requests in flight instead of 5 | 1,121, 1,122, 1,061 | |
| 2 MiB, with the registration and the connections beside the first encoding (`experiments/early-registration.patch`) | 1,185, 1,107, 1,138; 1,279, 1,082, 1,082 | |
| 2 MiB, with a first write of 1 MiB instead of 64 KiB | 1,189, 1,022, 973 | |
| 1 MiB, with the former growth of the write size | 1,436, 1,450, 1,376 | |

2 MiB gains about 250 ms, and leaves 1.1 µs per record. 4 MiB would gain another 100 ms. It was not chosen, since loopback does not show the delay that [no limit](window-close.md#publication) caused alerts on real machines.
A single shard keeps its 1 MiB. More requests and the early registration are within the noise, and a small first write protects slow links.

The write size used to grow only in a transaction's first 250 ms, so one slow first write kept it small. It now grows after each quick write. That gains nothing here, where no first write was slow.

Two earlier series were bound by CPU time, and ordered the limits alike. Their later rounds took, in s:

| series | 1 MiB | 2 MiB | 4 MiB | no limit |
| --- | --- | --- | --- | --- |
| eight partitions on the 12 cores | 2.85, 2.65; 2.27, 2.31 | 2.36, 2.21 | 2.34, 2.07 | 1.98, 2.03 |
| one partition, at a load average of 50 | 2.83, 1.96; 1.70, 1.46; 1.61, 1.35 | 1.53, 1.28; 1.58, 1.92; 1.39, 1.34 | 1.23, 1.20; 1.46, 1.32; 1.19, 1.22 | |

With one broker and four partitions, as on one machine, the spread exceeded the differences, and nothing was changed:

| shards per partition, records per batch | ms |
| --- | --- |
| 1, 2,100 | 1,891, 1,188, 1,016; 740, 795, 878 |
| 1, 1,000 | 1,689, 1,401, 1,855 |
| 1, 4,000 | 882, 757, 711 |
| 2, 1,050 | 854, 926, 694 |

## Wrong guesses, and what remains

- Spilled packs were assumed to be on local disk. Only the full size showed the reads: no local run had both a slow store and a shard beyond its share of the heap.
- The slow shards seemed to come from [the expiry](bugs/slow-checkpoint-closes-writer.md). That may hold for the earlier runs, which did not log it. In the new ones they were those of partitions 0, 3 and 6, which stalled together for up to 500 ms, probably on one broker.
- Cold connections seemed worth hiding. A shard's first write starts 50 to 390 ms after its first pack, but later with 1 MiB than with 64 KiB, so merging the batches on a busy machine probably dominates. Windows of 5 minutes, after which the connections have closed, were not run.
- Two shards per partition, or larger batches, may help one machine. That needs quiet cores to decide.
