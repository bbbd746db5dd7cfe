# The output of a window close

**Problem.** A close of 8 million windows took 11 to 14 s on five machines. One TCP connection carried about 35 MB/s, a worker's PUT of 20 MB took 500 to 700 ms,
and a shard's publication of 8 MB took 0.3 to 2.2 s. Three classes implemented the edge to a sink, and packing was disabled above 2,048 channels.

## One shard for each window task: not adopted

It would leave 2,800 channels of 89,600, and let each task pack large chunks. `experiments/fixed-sink-shard.patch` routes the records that way, but keeps the idle channels.
One run each, with 2,800 window tasks on four workers, 500,000 readings/s and no other sink; all windows were verified:

| routing | checkpoints above 50 MB in the largest close | their bytes | channel state among those |
| --- | --- | --- | --- |
| by the sink's hash | 6 | 1,090 MB | 660 MB |
| by task | 3 | 988 MB | 439 MB |

The machine was shared and overloaded, the closes differed in size, and the first run's load fell 30 s behind, so the runs decide nothing about delay. These reasons decided:

- A rescale moves a key to another shard, which can overtake the key's unpublished records. Each rescale and restore would have to publish first, and so would need the destination.
- `SinkEncoder` promises that equal hashes share a shard.
- Each transaction would span all partitions.
- At the full shape, 67,200 more sink channels had added only 7 ms to the markers (`scale.md`).

It may still pay at the full shape, where a task has only 89 windows per shard and close, and sends them unpacked.

## Packing

There is one sink edge. A keyed task buffers the records of each shard, and packs a buffer of at least 32 KiB. Buffered records count toward the firing budget.

At the full shape, a shard with 2,800 channels grants about 11 kB to each, so a task's 89 windows of 20 kB left as about 8 frames and waited for grants.
The threshold is therefore half of the channel's window, down to 4 KiB, and the Kafka sink merges those small batches again when it publishes them.
One pair of runs, with 1,400 window tasks on 16 workers, 16 shards and a load average above 200; both were exact:

| | window p99, ms | CPU-seconds in the 6 s of the second close: event loops | network | writing and publishing |
| --- | --- | --- | --- | --- |
| records | 4,608 | 13.5 | 5.3 | 1.9 |
| chunks, with the slow start below | 3,498 | 14.6 | 4.6 | 4.7 |

So it costs CPU time on one machine, since the records are compressed twice. It stays because a message costs more between machines; that was not timed by itself.

## Shards

A shard has one connection to each broker. So a new sink behind windows gets as many shards as it has producers, rounded down to a power of two, up to 32 and four per partition.
Shards that share a partition delay each other's visibility until both have committed. The gain was not timed by itself.

## Uploads in parts

An object above 8 MiB goes to S3 in parts of at least 5 MiB, on up to 8 connections. Each part starts as soon as it has been written to the temporary file.
That costs two more requests in sequence, and a killed worker leaves an incomplete upload, which any node that uploads in parts aborts later.

Three alternating runs against SeaweedFS on loopback, behind a proxy with S3's delays and 100 MB/s per connection, in ms, after one warm-up upload.
The machine had up to seven runnable threads per core, so CPU time probably set the rate. They show a small gain for large objects, and a loss at 20 MB.

| object | one PUT | parts |
| --- | --- | --- |
| 20 MB | 601, 482, 557 | 645, 677, 630 |
| 40 MB | 1,113, 833, 991 | 1,143, 633, 753 |
| 100 MB | 2,081, 1,898, 2,216 | 1,674, 1,922, 1,842 |
| 100 MB again | 1,449, 1,676, 1,663 | 1,164, 1,669, 1,264 |

## A close on the reference deployment

**Problem.** Window p99 was 6.1 to 7.8 s at the small shape and 11.4 s at the full shape; the floor's was 3.6 s.
At the small shape, a close wrote about 430 MB for 270 MB of output, at about 50 MB/s per worker. Its first checkpoint had almost no output, and its second 190 MB.
At the full shape, the first close took about 660 CPU-seconds and the second 210.

Single runs. The changes of one row were not timed separately.

| build | shape | all output committed after, s | window p99, s | limit |
| --- | --- | --- | --- | --- |
| stripes, slow start from 200 ms, longer preparation | small | 2.3 to 3.0 | 5.4 | publication: 600 to 1,200 ms for 8 MB |
| all changes below | full | 1.9 to 3.4 | 5.0 | markers of 0.6 to 1.2 s and a write of 1 s; four shards then published for 1.9 s |
| all but the checkpoint at 6 s | 40 million windows on 20 machines | 4.6 to 5.8 | 7.4 | checkpoints |

### Stripes

A PUT of 6 MB took 330 ms. Parts cannot be smaller than 5 MiB, and need a temporary file and two more requests. So a large checkpoint's blobs now go to several objects at once, and its index follows.
That needs no new format, since a blob's location names its object. With `curl` on four machines at once, every size from 512 KiB to 4 MiB reached about 100 MB/s per machine, and 32 connections were slower than 16.

| write of a checkpoint on 4 workers, ms | before | stripes |
| --- | --- | --- |
| 30 to 60 MB | 240 to 730 | 170 to 280 |
| 100 to 140 MB | 600 to 850 | 370 to 660 |
| 200 to 270 MB | 860 to 1,380 | 710 to 790 |

The runs were on different machines. At 10 million readings/s, the collector's requests then exceeded the socket timeout, probably because SeaweedFS deletes 1,000 keys one by one. They now have 64.

### Pacing

| change | evidence |
| --- | --- |
| The budget starts at 300 ms and grows by half. | With 200 ms, the first output committed after 0.31 and 0.44 s, but the first second carried too little. 300 ms was not timed by itself. It did limit the full shape: one close lowers it to 281 to 562 MB for 290 MB of output, and it is split evenly. [Speculated results are now exempt](bugs/byte-budget-holds-speculated-results.md). |
| Checkpoints start 6, 1.5 and 0.3 s before a close. | A single one at 1.5 s had 200 to 260 MB, and on a slow store ended up to 3 s after the close. |
| A sink waits for its last marker. | In the runs on 16 workers, up to 22 of 58 MB were output in channel state, which is stored again and published a checkpoint later. At the full shape it was then 2 to 20 of 230 to 390 MB. |

### Publication

A shard writes up to 8 MiB of a checkpoint into its transaction while that checkpoint uploads. It did so only if it held less than 8 MiB in all. Such a publication takes 6 to 50 ms after the commit.

| bytes between two replicated writes | 8 MB, ms | alert delay, ms |
| --- | --- | --- |
| 256 KiB | 530 | |
| 1 MiB (chosen) | 340 | 330 |
| no limit | as with 1 MiB | 690 |

Four further changes were not timed by themselves. Two writes are in flight. Batches have 125 kB instead of 75. A transaction of committed chunks ends after 120 ms, since a consumer needs 0.2 to 0.4 s for 8 MB.
The write size grows within a writer's first transaction, which otherwise sent one batch per round trip for a second.

### What failed, and what remains

- **No checkpoints between publications.** About 15 small checkpoints follow a close only to record its progress. Without them, the simulator published duplicates after a reset of lost progress.
- **The JIT compiler.** With 16 workers on 8 cores and 20,000 windows each, the first close cost a worker about 750 ms of CPU time and the second 430. With only C1 they cost 385 and 230, but sources need C2.
  Without the lower thresholds for the classes of a close, the total was within the noise. Each is one run on a shared machine. A first close is still cold at both shapes.
- **Pausing the sources during a close** was not built. The deltas of open windows are an estimated fifth to third of a close's bytes, but the pause would delay unrelated operators, and look like a backlog.
