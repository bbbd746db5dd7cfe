# Alert delay

These are the decisions of release 0.1.0, in which alerts and windows shared their checkpoints. A *drain* here is the firing of a closed window.
[Regions](regions.md) now separate the two, [a byte budget](pacing.md) has replaced the time budget, and [the flush rules](state-deltas.md) have changed.

**Problem.** An alert is visible only after a commit, and every 30 s a window close adds 8 million records to the same checkpoints.
The close lasts about a tenth of the time, so it alone decides p99.

**Roofline**, in ms, at 2 million readings/s. The floors are estimates, and the wait for a marker is half the interval. The other values are from `benchmarks/grid delay`: medians, and for a close the largest of each second.

| term | floor | measured | during a close |
| --- | --- | --- | --- |
| producer and fetch | 2 | not separated; fetches are 4 apart | |
| join wait for the feeder heartbeats, sent every 20 ms | 10 to 20 | not separated | |
| wait for the next marker | half a checkpoint | 12 | 40 to 50 |
| markers and snapshot | 1 | 8 to 9 | 30 to 80 |
| write and sync | 2 | 7 to 9 | 40 to 60 |
| Raft | 2 | 4 | 10 to 25 |
| publish | 2 | 4 to 5 | 30 |
| total | about 25 | 53 | 150 to 220 |

**Steps**, as alert delay p99 of three runs of about a minute. Short runs weigh the warm-up more than the runs in `docs/benchmarks/performance.md`.

| change | p99, ms |
| --- | --- |
| `baseline` | did not keep up |
| galloping search in the state table (`state-backend.md`), and later work; checkpoints every 50 ms | 3,133, 1,753, 1,011 |
| checkpoints every 25 ms | 1,653, 1,568, 664; p50 fell from 80 to 58 |
| the four changes below, measured only together | 451, 165, 207 |
| the JIT compiler without uncommon traps | 169, 202, 222, but window delay p99 rose from 2.4 s to 3.3 s; not kept |

1. A drain runs only for a limited time after each snapshot. Before, a slow checkpoint let more output accumulate, which made the next one slower still.
2. State is not evicted during a drain.
3. Time spent on a drain no longer lowers a task's measured rate, which had shrunk its credit just when input queued.
4. The state index grows early when sorted insertions build a long cluster.

The first wrong guess was compiler deoptimization at the first close. Removing it changed nothing in p99.

## The cost of a close

The figures below are probes on a busy machine: 2 workers and 1 coordinator on 6 cores, 500,000 readings/s, 3 million meters, 4 shards for windows.
A task closes as many windows as at full size. Equal runs differed by up to 60%, so small changes were timed in a loop of one thread, or alternated from close to close in one run.

**Roofline**, in ns per window. The floors are estimates. The loop's figures are medians of three; it ran before and after the changes to state, JSON and compression.

| term | floor | profile of a job, before | loop, before | loop, after | remaining cause |
| --- | --- | --- | --- | --- | --- |
| poll | 30 | 365 | 143 | 72 | entries lie in insertion order |
| history lookup and append | 40 | 405 | 191 | 144 | three copies: table, before-image and delta |
| decode, score and JSON | 100 | 410 | 340 | 200 | not separated |
| record batch | 20 | 90 | 44 | 45 | |
| compression | 200 | 395 | 313 | 227 | LZ4 itself |
| shuffle | 10 | 225 bytes | | 59 bytes | |
| write | 64, for 102 bytes at the disk's 1.6 GB/s | 290 to 490, with other state | | | |
| publish | 20 | 350 to 435 to write, with the alerts | | | |

| change | own gain |
| --- | --- |
| a keyed task packs chunks before the shuffle | a quarter of the shuffled bytes, and no work per record in a shard. With the next two rows, one pair of runs: warm close 2,046 to 1,730 ms, alert p99 223 to 160 |
| LZ4 frames without Kafka's stream | 313 to 227 ns |
| batched table scan, and a prefetch of the whole entry | 143 to 80 ns |
| generated JSON encoder, polling without a copy, and sorted insertion without a search (together) | 893 to 687 ns for the whole loop |
| an index is cleared on demand, and its next doubling is touched gradually | snapshots of 120 to 204 ms at a doubling fell to at most 62 |
| a drain yields its core | largest alert delay of a close: 162 to 645 ms without, 130 to 207 with; equal window delay |
| drain budget of 27 ms instead of 40 | with a slow disk: 129 to 165 ms against 162 to 645; with a quick one, nothing. It is 30, since a first close was idle for a quarter of its time at 25 |
| chunks of 512 KiB instead of 256 | mean publication 28 to 7 ms; snapshots take 3 ms longer |
| lower C2 thresholds for the classes of a close | one pair: the slow phase of a first close fell from 1.9 s to 0.9 s, and the close from 3,461 to 2,552 ms |

All changes together, in ms. The first two pairs were not verified and lack the final chunk size and budget. In the last two, the new build's cores waited 9 and 10 s for the host, and the old one's 2 and 5 s.

| figure | before | after |
| --- | --- | --- |
| first close, p99 | 3,944, 3,930, 4,108, 4,139 | 3,365, 3,068, 4,018, 3,756 |
| second close, p99 (last two pairs) | 2,501, 2,255 | 2,183, 2,341 |
| alert p99 | 272, 294, 257, 242 | 179, 160, 209, 202 |

| attempt | result |
| --- | --- |
| eight drain steps per slice | 5% less window delay and more alert delay; not kept |
| copies of short values by words; `UseAVX=2` | within the noise |
| `C1MaxInlineSize=6`, so that profiled code calls optimized accessors | first close 3,004 and 3,338 ms, against 2,970 and 3,516 |

**What remains.** These closes are bound by CPU: the load between closes takes half of the cores. In a first close the JIT compiler takes as much CPU time as the drain,
and the first second runs in profiled code. A rehearsal would have to call user functions with invented data. One checkpoint is in flight at a time;
overlapping the next markers with the write needs a fourth snapshot of before-images, and has not been built.

## The first close

These probes ran at full size on an idle machine, with 15 s windows, so the first close came 16 s into the load. They were not verified. The earlier build took 4,116 to 4,505 ms.
In the middle of that close the workers used 14.5 cores: the drain and its compression 3.5, records 3.2, the JIT compiler 2.3, fetches 1.65, writing and publishing 1.3, the network 0.8 and the collector 0.4.

| change | result |
| --- | --- |
| seven large methods are not inlined | 4,464 and 4,579 to 4,194 and 4,222 ms |
| the heap is touched at startup | collector 1.8-2.0 to 0.6 s in the close; alert p99 261 and 284 to 222 and 238 ms |
| `ProfileMaturityPercentage=2` is withdrawn | C2 4.1-6.2 to 3.1-3.5 s in three runs, but 4.9 s in a later one |
| all three | 3,921 ms, in one run |
| not kept: early optimization of all code except libraries and control code | 4,882 and 4,907 against 4,106 and 4,134 ms, on another machine |
| not kept: a drain budget that starts at 2.5 ms, to leave cores to the compiler | 5,074 against 4,130 ms here, and 4,120 and 4,218 against 4,882 and 4,907 there |
| not kept: fetches up to 16 ms apart while commits are slow | 3,618 and 4,210 against 3,764 and 3,948 ms |

The published delays of this build are worse than those of the earlier one (alert p99 153 to 201 ms, window p99 2.3 to 2.7 s), which ran on another machine and day.
One pair of 80 s runs on one contended machine showed no regression: 394 ms and 4,964 ms for the earlier build, 189 ms and 2,982 ms for this one.

A quarter of the load on machines of 8 cores was meant to give many samples at once. It gave none: the broker and the load generator did not keep up on three cores.

## Idle cores in a close

The first close had hidden another limit. In two runs of the published load, the later closes took 3.8 to 5.9 s, including the flush behind them, and used only 10.5 to 12 of 16 cores.
The runs of this section were not verified, and had a warm broker.

| cause | change | own effect |
| --- | --- | --- |
| The budget was the 30 ms after a snapshot, when the most records wait. The drain got about 12 ms of them. | The budget is 22 ms of the drain's own time, and expires after 66 ms. | not separated |
| Most compression ran in the snapshot, ahead of the markers, for about 6 ms per task. | A task packs its buffers once its budget is used. | not separated |
| Buffered writes became slow as the page cache grew. | Direct I/O. | see `write-path.md` |
| A task flushed as soon as its own drain had ended, and the workers then wrote up to 1.4 GB in a second while other tasks still drained. | The flush waits for one to four times as many snapshots as the drain took, and at most 120. | the largest second had 1.0 GB |
| A fetch costs up to 0.75 ms of CPU time before Kafka's client is optimized. | Three fetches per commit, 4 to 16 ms apart. | a fixed 12 ms instead of 4: 11.6 to 10.8 cores before the first close |

With the first four and fetches 8 ms apart, warm closes took 2.0 and 2.1 s on 13.2 cores. Their checkpoints were about 60 ms apart instead of 70 to 149, so alerts gained too.
Slower fetches had been tried before without a gain: the drain could not use the cores that they freed.

A first close 20 s after the start remains bound by CPU. The load then takes 10 to 11 cores between closes instead of 7: 1.7 for the JIT compiler, and 3 in code that is not yet optimized.
The drain achieves little in its first 0.7 s. Such closes took 3.1 and 3.2 s while the host withheld less than one core, and up to 4.7 s when it withheld more. That noise exceeds the effect of these attempts, with one run each:

| not kept | result |
| --- | --- |
| no C2 for network, checkpoint and Kafka client classes | 10.5 instead of 10.8 cores before the close, which took 3.4 s |
| the JVM's default inlining limits | 3.6 s |
| a drain that does not yield its core | 4.7 s and an alert p99 of 507 ms, while the host withheld 4.5 cores |
| `Unsafe` with explicit bounds checks instead of `VarHandle` in `Bytes` | 18.2 against 19.3 s of C2 time in a worker, the latter on a busier host |
| a budget of 16 ms, with direct I/O from 1 MiB | window p99 2.5 s against 2.1 s, and no better alert delay |

Link calls and native allocation are no longer inlined, since single compilations that included them took 0.2 to 0.4 s. That was not timed by itself, nor were drain steps of 128 windows instead of 64.

The first version of the fetch pacing read its volatile interval twice, and could pass a negative timeout to Kafka's selector. One benchmark run restarted after a task failure, with an alert p99 of 886 ms.
Its logs were not kept, so that race is only the probable cause. `benchmarks/grid` now prints the cause of each recovery.

The disk is idle while markers pass, and the drain pauses for over half of each checkpoint. Writing a sink's chunks ahead of the snapshot would overlap them, and has not been built.

## A close after a worker's loss

Alerts once stalled for 13 s at the close after a kill. A task needs 171 MB at the end of a close, for two windows and the new history, so six tasks exceed a survivor's budget of 913 MB.
At about that ratio, stalls of 1.6 and 1.8 s appeared, though not in every run. The 13 s did not.

| defect | fix | largest alert delay, one run each |
| --- | --- | --- |
| A window that had ended counted as hot, so pressure evicted the open window too. | Namespaces with few lookups leave first. | 1,613 to 527 ms, with the packing |
| A drain deferred its flush until memory was 15/16 full. The flush then exceeded the budget, and input paused until it ended. | `DrainForecast` starts it early or not at all. | 1,763 to 372 ms; the first run waited more for the host |

A flush that is slower than the growth of the remaining quarter still pauses the input.
