# Speculative firing

**Problem.** A close of 8 million windows took 2.0 to 2.3 s, and a process's first 3.0 to 3.2 s, against a target of 1.5 s.

## Where the time went

`benchmarks/grid delay --duration 72` at 2 million readings/s, with the engine on 16 of 32 idle AMD EPYC vCPUs: 16 window tasks on 3 workers of 4 event loops. `benchmarks/workloads/grid/close-phases` prints these figures.
Output was not verified. Times are ms since the close, at which half, 90% and all of the tasks, workers or shards had finished. The table has one run; four other later closes were visible after 2,022 to 2,288 ms, and one after 4,039.

| phase | first close | later close | limit |
| --- | --- | --- | --- |
| the watermark arrives | 169, 178, 182 | 115, 117, 118 | 30: a heartbeat and a fetch |
| firing, scoring, history, encoding and compression, which are interleaved | 2,910, 2,989, 3,003 | 1,906, 2,193, 2,217 | 400: 0.7 µs per window on 14 cores |
| the last of 32 and 39 checkpoints is written | 3,030 | 2,237, 2,238, 2,238 | 300: 450 MB at 1.6 GB/s, beside the firing |
| it has committed, and is published | 3,037, 3,038, 3,038 | 2,249, 2,251, 2,251 | |
| the consumer has the last window | 3,044 | 2,252 | 600: 8 threads at 0.6 µs per record, beside the firing |

| a window task's time from its first window to its last, ms | first close: mean, last task | later close: mean, last task |
| --- | --- | --- |
| computing: firing | 1,431, 1,488 | 764, 672 |
| computing: new readings, and compression and deltas at markers | 792, 923 | 496, 527 |
| waiting for one of its worker's loops | 533, 452 | 623, 901 |
| waiting for credit, the byte budget, memory or reads | below 1 | below 1 |

The engine kept 13.9 to 14.6 of its 16 vCPUs busy, so the close was bound by CPU time: about 1.9 µs per window on the loops, of which zstd takes a third.
Sending, writing and publishing overlapped with it, and added 35 to 45 ms. The last tasks of a later close were on the worker with six tasks instead of five. In a first close, the JIT compilers took 1.5 cores.

## Options

| option | verdict |
| --- | --- |
| Cheaper firing | [The terms](close-cost.md) are many, and each is within about twice its floor. An estimated 25% would leave a first close at 2.3 s. |
| Fire early, and hold the output in open transactions | A transaction cannot drop one record, and checkpoints would have to store provisional state. |
| Cache each key's encoded result | Exact to the key, but 1.8 GB, and compression stays in the close. |
| **Cache packed output and deferred writes by key range, and repair it** | Chosen. |

The cache is in no checkpoint, so the protocol, the stored formats and recovery are unchanged. The release of a range is one step that equals the firing of its keys.

**Late records.** A range of 17,000 keys gives each of 64 partitions a batch that compresses well, but 600 late readings would then spoil 70% of the ranges. So a repair drops only the chunks of the shard that a changed key emitted to, about 1,000 keys.
A call with results for several shards makes any repair of its range a whole one. From two changes per chunk on, a task drops all results, since repairs would cost more than the rest saves.

**Why the user declares it.** The function sees accumulators that never become final, which neither a rollback nor a region's copy causes. Weir cannot know whether it has side effects, nor how late its input is.

**Memory.** The cache has 70 bytes per key, 185 MB on each of the three workers. That is nearly half of their old generation, and as ordinary state memory it would have evicted the open windows.
It uses the quarter of the state budget above the pressure threshold, which is otherwise free until a flush.

## Result

The same machine type and load, with `--duration 52`, unverified output, and speculation at full speed. The builds also differ in other changes of that day.

| ms since the close: half, 90%, all | first close | later close |
| --- | --- | --- |
| speculation has ended | -2,100, -1,974, -1,953 | -2,881, -2,668, -2,664 |
| the watermark arrives | 205, 255, 267 | 63, 83, 84 |
| all ranges are released | 796, 834, 850 | 632, 659, 663 |
| the last of 4 and 5 checkpoints is written | 1,135, 1,140, 1,140 | 821, 830, 830 |
| published | 2,215, 2,260, 2,260 | 1,744, 1,834, 1,834 |
| the consumer has the last window | 2,321 | 1,882 |
| that figure in all runs | 2,241, 2,321, 2,498, 2,510, 2,893 | 1,787, 1,882, 2,433 |
| and before | 3,044, 3,201 | 2,022, 2,123, 2,227, 2,252, 2,288, 4,039 |

**The target is still missed, and the bottleneck has moved to the broker.** All output is committed after 0.8 to 1.4 s. Each shard then needs 0.3 to 0.5 s for each 8 MB, which is 1.3 to 1.8 µs per record.
The topic has 8 partitions, and Kafka decompresses and validates a partition's batches one at a time, under its log's lock. The broker also shares 16 vCPUs with the load generator and the consumer.

One shard alone, with prepared chunks and a warm broker on four shared cores, shows the same limit. A profile of the broker had 73% of its request threads' time in that validation, mostly in zstd.
Each figure is one run of 2.2 million records:

| batches of 2,100 windows | bytes per record | the broker's CPU time per record, µs |
| --- | --- | --- |
| zstd | 30 | 0.85, 0.83 |
| zstd with a window of 64 KiB; of 16 KiB | 30; 31 | 0.81, 0.82; 0.84, 0.85 |
| 3,600 windows, with a window of 64 KiB | 30 | 0.84, 0.75 |
| LZ4, after one run of warm-up | 59 | 0.71, 0.60 |

So a million records per partition take at least 0.85 s, and no format changes that much. None was kept: LZ4 would double the checkpoints and exceed the cache's memory.
A topic with more partitions would divide that time. That was not run, since the benchmark keeps its topics.

At full speed, the tasks took all cores for 1.3 to 2.3 s, beside the alert region. They now spread their ranges over 70% of the lead. That change has not been timed by itself, and [did nothing for a task with one segment](contention.md#speculation).

### With and without speculation

`benchmarks/grid delay --duration 110` at 0cce3dba, with the work spread, alternated with the same command plus `--submit '--param speculation-ms=0' --load ''`. Both have the checkpoint log.
The output with speculation was verified and exact. The output without it was not verified, to save time. Delays are in ms, and the runs are in their order.

| speculation | alert p50 | p99 | p99.9 | input acknowledgment p99 | window p50 | p99 | largest delay of each measured close | engine's cores | steal time, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| on | 65 | 584 | 856 | 376 | 2,734 | 7,303 | 7,457, 4,188, 3,584 | 6.60 | 1,141 |
| off | 124 | 1,019 | 1,279 | 825 | 3,342 | 5,399 | 5,044, 5,457, 5,598 | 7.01 | 1,514 |
| on | 35 | 130 | 192 | 36 | 1,818 | 3,535 | 3,667, 3,067, 2,294 | 6.16 | 353 |
| off | 30 | 98 | 140 | 23 | 1,471 | 3,824 | 3,921, 2,747, 2,061 | 5.14 | 88 |
| on | 31 | 68 | 100 | 16 | 1,293 | 2,224 | 2,383, 1,930, 1,871 | 5.77 | 11 |
| off | 30 | 61 | 79 | 13 | 1,580 | 3,211 | 3,299, 2,900, 2,418 | 5.25 | 3 |

The host was overloaded during the first two pairs, so only the third compares the settings. In it, speculation lowers the window p99 by 1.0 s, and costs 6 ms of alert p99 and 0.5 cores.
One pair is weak evidence, and its phases favor speculation: that run's first close fell in the warm-up, and the other's was measured. Their second and third closes differ by about 0.5 s.
The 2.2 s are also within the 2.1 to 2.8 s of 7469142a, which had no speculation.

In a storm, the two runs with little steal time had an alert p99 of 104 and 109 ms, against 77 to 88 ms at 7469142a. Since f568b34a also halved the alert sink's shards, the cause is unknown. No storm ran with only one of the changes.

Two further pairs ran at 9d1a67ed, with `benchmarks/scenario live` and exact output:

| speculation | alert p50 | p99 | p99.9 | input acknowledgment p99 | window p50 | p99 | engine's cores | steal time, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| on | 29 | 77 | 129 | 27 | 1,339 | 2,200 | 5.13 | 6 |
| off | 28 | 58 | 87 | 12 | 1,372 | 2,589 | 4.58 | 2 |
| on | 27 | 52 | 79 | 12 | 1,079 | 1,666 | 4.59 | 2 |
| off | 29 | 66 | 91 | 15 | 1,392 | 3,123 | 4.91 | 39 |

**The grid job keeps speculation.** It lowered the window p99 in all three quiet pairs, by 0.4 to 1.5 s. Its cost in alert delay and cores is smaller than the spread between runs, in which the alert p99 follows the input's acknowledgment.

### At the full shape

One close of 8 million windows with 2 TB of history, on 25 machines and before the work was spread. Seconds since the close: half, 90% and all.

| speculation has ended | firing starts | all ranges are released | published |
| --- | --- | --- | --- |
| -2.5, -1.9, -1.5 | 1.55, after a throttle of the region | 2.05, 2.2, 2.5 | 4.8, 5.8, 6.4 |

One checkpoint of 439 MB had all 292 MB of output. Its markers took 0.7 s and its write 1.4 s, and a shard then needed 0.45 to 2.3 s for its first 8 MB.

### What stands in the way

At both shapes, most of the remaining delay is the transfer of bytes that were known seconds before the close: to the store, and through the broker's validation.
The next design would move both into the lead. Neither part was built.

- **Store the parts early,** as blobs that a later checkpoint only references. They would have to reach their shards as provisional chunks, which a repair revokes.
- **Write them into an open transaction.** One late record would abort the transaction of its shard, and the open transaction would hold back other writers' records from consumers for the whole lead.

### Wrong guesses

- The estimate was 1.1 s. It counted 0.15 to 0.45 µs per record for the broker, from a profile, and divided that among all its cores instead of the partitions.
- A release was to take 0.25 µs per window. It takes 0.65 of a task's time, and about 1.1 in a first close, whose list appends no speculation has compiled.
