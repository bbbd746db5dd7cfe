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

There is one sink edge. It streams records until a task has written 32 KiB per shard within one checkpoint interval, and then packs until an interval has less.
That replaces the limit on the channel count: output that is too small for chunks no longer waits for the marker. Buffered records count toward the firing budget, since 32 buffers hold 16 MiB.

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
