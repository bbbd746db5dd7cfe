# Where the replay's time goes

**Problem.** The warm replay of 8 million meters took about 1,830 ns per reading, 1.34 times as efficient as Flink, and a round of changes that won in microbenchmarks had gained nothing. A list of the living threads explained only 1,060 ns.

The rest was event loops: the pool replaces a thread after each overrun. The benchmark now prints that remainder, and its profiles add up to 99% of the processes' CPU time.

## Method

`benchmarks/grid efficiency --rate 2000000 --profile DIR`, and `benchmarks/tools/profile-terms DIR/warm 1e8`, produce such a table.
These figures are from a script with the same steps, which starts each cluster on one stored backlog of 100 million readings. It checked the output's counts, and not its values.
The engine had 16 of 32 AMD EPYC cores. Real machines were not used.

## With partition runs

The current build, with [partition runs](partition-runs.md), against 0e01fcb5. These runs have a quarter of the size: 25 million readings of 2 million meters in 16 partitions, on four workers with one thread each and one coordinator.
A task has the same keys and partitions as at full size, but the JIT compiler and other fixed costs weigh four times as much. Engine and broker shared 4 Xeon cores with other work, and the builds alternated.
Output was counted in all runs, and compared after each warm run of the current build. Cells are ns per reading in three warm replays. A limit is what a plain loop takes on an idle core; those of the shuffle and the table assume that a fifth of the readings pass the combiner.

| term | limit | before | current | current's median / limit |
| --- | --- | --- | --- | --- |
| fetch, twice | 10 | 117, 94, 107 | 63, 78, 70 | 7 |
| LZ4, twice | 66 | 112, 93, 106 | 96, 99, 109 | 1.5 |
| record framing, twice | 10 | 61, 55, 50 | 53, 59, 57 | 6 |
| JSON decoding, twice | 90 | 152, 108, 133 | 116, 150, 146 | 1.6 |
| source operator, twice | | 47, 42, 37 | 28, 43, 38 | |
| join and user code, twice | 10 | 175, 141, 160 | 137, 164, 166 | 16 |
| combiner | 53 | 18, 36, 39 | 95, 110, 99 | 1.9 |
| shuffle: encoding, channels, network and compression | 3 | 249, 186, 210 | 63, 89, 88 | 29 |
| window table | 11 | 228, 167, 213 | 39, 56, 72 | 5 |
| checkpoint delta, write and flush | | 134, 101, 119 | 40, 51, 55 | |
| close: firing, JSON and zstd | 42 | 118, 88, 100 | 82, 117, 87 | 2.1 |
| sinks and transactions | | 41, 34, 36 | 31, 39, 29 | |
| task loop, wake-ups, other | | 157, 116, 124 | 68, 94, 89 | |
| JIT compiler | | 282, 238, 189 | 157, 198, 172 | |
| garbage collector | | 25, 24, 23 | 21, 25, 24 | |
| coordinators | | 68, 48, 53 | 26, 36, 37 | |
| **the processes' CPU time** | **295** | **2,006, 1,599, 1,728** | **1,136, 1,433, 1,364** | **4.6** |
| the cold replay before it | | 4,182, 3,204, 3,801 | 2,703, 2,637, 2,910 | |
| shuffled, % of the readings | 8 | 99, 98, 97 | 21, 26, 31 | |

The medians fell by 21% when warm and by 29% when cold. Other load lengthened the earlier build's runs more, which adds to its costs per second. The terms from the combiner to the checkpoints fell by 275 ns.
The sections below are from the full size, before partition runs.

## The warm replay

In ns per reading, kernel included, from two alternating runs each of db07735f and of that commit with [the changes below](#changes) and the two about pacing [that failed](#what-failed). The output of a third pair was lost, and so were the smaller terms of the last run.
The limit is what a plain Java loop takes for that term on an idle Xeon core. The first six terms occur once in each region.

| term | limit | before | after |
| --- | --- | --- | --- |
| fetch | 10 | 77, 76 | 85, 81 |
| LZ4 | 66 | 90, 95 | 94, 95 |
| record framing, with the checksum | 10 | 60, 65 | 65 |
| JSON decoding | 90 | 167, 172 | 184, 178 |
| source operator | | 46, 44 | 47 |
| join and user code | 10 | 183, 192 | 219, 203 |
| combiner, mostly bypassed | | 44, 39 | 45 |
| shuffle: encoding | 14 | 107, 100 | 89, 89 |
| shuffle: channels, network and compression | | 135, 124 | 143 |
| window table | 53 | 230, 217 | 206, 223 |
| checkpoint delta | | 94, 87 | 70, 67 |
| checkpoint write, flush | | 21, 19 | 22 |
| close: firing, JSON and zstd | 42 | 115, 122 | 133 |
| sinks and transactions | | 32, 29 | 33 |
| task loop, wake-ups, other | | 74, 67 | 89 |
| JIT compiler | | 113, 121 | 137, 131 |
| garbage collector | | 44, 42 | 43 |
| coordinators | | 31, 32 | 36 |
| **all samples** | **295** | **1,662, 1,644** | **1,740, 1,666** |
| the processes' CPU time | | 1,679, 1,660 | 1,759, 1,682 |
| of which kernel | | 98, 94 | 105, 97 |
| the cold replay before it | | 2,406, 2,289 | 2,283, 2,352 |

**The changed terms fell by about 45 ns, and the total did not fall.** Terms whose code did not change rose by as much. Between runs of one build on one machine they vary by 10%, so no gain below about 100 ns shows in a total of few runs.
That probably also hid the gains of the changes before these, but release 0.3.0 was not profiled this way.

## Phases

From the second run of db07735f, sampled twice a second. It took 11.0 s from the submission. The limit is 1.8 s: 295 ns for each reading, on 16 cores.

| phase | half of its workers have finished | the last one | why it was last |
| --- | --- | --- | --- |
| the alert region reads | 6.1 s | the same | It has one worker with four threads. Until then, the other workers mostly use 2 to 3.5 cores each, instead of 4 to 5. |
| `main` reads | about 9.7 s | within the same sample | Backpressure keeps its three workers in step. |
| the close of 8 million windows | 11.0 s | within the same sample | |

| the engine's cores were | share |
| --- | --- |
| computing | 77% |
| sending and receiving: fetches, channels and sinks | 12% |
| waiting for the disk, which took 1.8 GB | below 1% |
| idle, mostly in the first second and between the last reading and the close | 10% |

So the machines are busy, and there is no tail. The throttle of `main` only reorders the work. From 1.5 to 4 s, the worker with the standby used about 2.5 cores more than the other two; that was not attributed.

## Changes

Each gain is that of its term in the table, or in the named profile.

| change | own gain |
| --- | --- |
| An accumulator is merged in the table's memory, through a view with bounds checks, and a batch first touches the cache lines of its frame. | 251 to 221 ns in an earlier pair of runs, and about 10 above |
| A delta is packed without hashing each key twice, and its masks are computed in a vectorized loop. | 22 ns |
| A string key is hashed from its own bytes, and encoded straight into the batch. | 15 ns |
| The join's cache takes keys of up to 80 bytes, where it took 15. | With `--workload gridcheck.workload.measured.UuidLoad`, the join fell from 898 to 471 ns, beside LZ4 at 199 and 207. One run each of 12 million readings on 4 busy cores; the totals were equal, since other terms rose. |
| [Short JSON decimals](json.md#nested-records-and-decimals) | none for this job |

## What failed

The first three rows are single runs, while the machine's speed drifted by 20%, so they are scaled by the unchanged terms.

| attempt | result |
| --- | --- |
| Slices of 6 ms for sources and 18 ms for other tasks, so that a task's tables and batches stay in the cache | About 40 ns, in the join and the encoding. Not kept: each hop of another job on those workers would wait as long. |
| A pause of 1 ms before each selection of a worker's network thread | About 15 ns. Not kept: every commit would wait for it. |
| At least 2.5 s between the checkpoints of a replay | About 50 ns, since the delta halves. Not kept: output, and the limits that align sources, would wait as long. |
| Up to 2 s, only while no task requests a checkpoint | The replay wrote as many bytes, about as often, since the paused source of the versions requested them. It is [kept now](partition-runs.md#each-changes-gain). |
| The batches of a saturated window edge share a write (`experiments/replay-pacing.patch`) | Channels and network took 118 and 110 ns, against 111 and 103. |
| The join's lookups in four loops instead of three; compact object headers with `ArrayCopyLoadStoreMaxElem=16` | none that exceeded the noise |

Two profiles misled. With perf events, each context switch also reprograms a timer, and on a busy host the kernel seemed to take 619 ns. And the profiler attributes unrelated instructions to `lookUpNamespace`, which boxes a `long`.

## What stands in the way

Three times Flink is about 870 ns. The first table shows what remains.

- **The two passes over the input take about 570 ns**, before any shuffle or state. The API gives user code a record with strings, and the regions share no worker.
  Half of a fetch is the kernel's copy and the JDK's second one, into the heap. The join's lookup misses the L2 cache, which each reading's allocations pass through; its limit is that of a table of words, without objects.
- **A fifth to a third of the readings is still shuffled**, where 8% would do. A task that reads fewer than 700,000 records in an interval empties its combiner at each snapshot, as in a cold or throttled replay.
  With 16 cold tasks on 4 cores, 71% were shuffled. Live, keys hardly repeat within an interval, so nothing of this applies there.
- **A cold replay takes about 35 CPU seconds more**, whatever its size. In one profile, four workers spent 25 s compiling, 11 s in profiled code, 7 s in the interpreter, 3 s in its runtime calls and 5 s loading and linking classes.
  Each of them compiles the same code, and the decoder once for each of five callers.
