# Nexmark

The aim was to find slow paths that the grid job does not take. The method is in [docs/benchmarks/nexmark.md](../docs/benchmarks/nexmark.md).

## What the profiles showed

async-profiler 4.1 on one of two workers, in the second run of a query. The machine was overloaded by unrelated work (load average 100 to 600 on 32 cores),
so the shares are usable and times are not. **No change has been timed by itself.** Each is one commit, so that this can be done on a quiet machine.

| query | finding | share of samples | change | share afterwards |
| --- | --- | --- | --- | --- |
| 11 | snapshots walked one namespace for each millisecond of timers | 11% | near timers on the heap, below a wheel of three levels ([windows.md](windows.md)) | 4% |
| 11 | the collector copied those namespaces | 16% | the same | below 4% |
| 4 | moving timers into those namespaces | 15% | the same | not profiled |
| 4 | a map of one or two mappings took three entries for each | over 19% | a small map is one entry; clearing absent state writes no tombstone | not profiled |
| 5 | the combiner decoded and encoded an accumulator for each record | 19% | a direct-mapped cache of key and accumulator objects in front of it | 7% |
| 5 | emptying the combiner exceeded the credit, and spilled one file for each frame | 11% | the same: few keys repeat behind the cache, so the combiner is bypassed | below 1% |
| 11 | sessions were not combined, so one task received three quarters of all bids at a time | 27% in the operator's input | the same cache, with each entry's first and last timestamp | 17% |
| 0, Kafka | strings were encoded one character at a time | 9% | a bulk copy and comparison from 32 characters on | not profiled |
| 0, Kafka | nested JSON records went through the general decoder | 11% | generated code for each nested record | not profiled |
| 0 | each result carried a header of 38 bytes to its sink shard | 9% to write it | no header unless the shard reorders | not profiled |
| | all stateless operators shared their call sites (seen in the code) | | one copy of the stage class for each function class | |
| | a table cached one namespace, and inputs alternate between several (seen in the code) | | a direct-mapped cache of 128 | |

## Generated input

On 4 cores, before these changes, single runs gave ratios to Flink of 0.53 on query 0, 0.74 on 1, 1.19 on 2, 1.86 on 3, 1.31 on 4, 2.85 on 5, 1.05 on 7, 1.59 on 8 and 3.0 on 11.
Runs of one build differ by up to 30%, so a small gain is given as a share of the profile.

| change | own gain |
| --- | --- |
| A sink can be unkeyed, and each task then sends to one shard in its worker. The digest sink is, as Flink's always was; the Kafka sink is not. | query 0: 84 to 45 ns/event; a ratio of 0.90 |
| Such a task packs the chunks itself, so the shard visits no record. | query 0: 45 to 42 ns/event, within the noise; a ratio of 1.21 in the next comparison |
| The hot key cache is parallel arrays instead of slot objects. | the window edge's share of query 11: 34% to 27% |
| Near timers are a tree of timestamps with hash sets, instead of one tree. | their share of query 4: 10.3% to 5.7% |
| The hot key cache is copied for each key function and accumulator type. | query 7: none in a new cluster; after six other queries, the ratio went from 0.91 to 1.26, with other changes in between |
| `-XX:+UseCondCardMark`, against suspected false sharing of card marks | none; not kept |

## Chains, timers and compilation

Queries 0, 2 and 7 were then level with Flink. The old and the new build ran at the same time on the same four cores, so that other load affected both alike.
Gains are in events per CPU-second, over the two to six runs after the first. `perf` and a disassembly of the hot methods showed what the compiler had not inlined.

| finding | change | own gain |
| --- | --- | --- |
| All sources shared one call of the first stage, and a function's stage was shared by all chains with that function. A rare call of `Math.clamp` lay between an event's creation and its use. | The source loop, the stages and fan-outs are copied for the classes that they call, and a reader hands over a run of records. A bid's `Event` is no longer allocated. | query 0: 3 to 10%; 1: 19%; 2: 12 to 30%; 7: none (on separate cores) |
| The window edge called every hot key cache from one call site, and `windowAll` looked up its one key. | The stage calls the cache; without a key, it is one field. | query 7: 30 to 34%, measured with the change to state memory, which it hardly uses |
| A timer cost about 1,400 ns from its registration to its end, mostly in single cache misses. | Timers enter the wheel in batches of 32, near ones lie in flat arrays, and their keys' state is prefetched. | query 4: 8 to 23% |
| The prefetch of an absent key loaded its neighbor's entry, between mispredicted probes. | Only matching entries, in a loop of their own. | query 4: 8 to 12% |
| A sealed type took a second indirect call. | One method handle for all subtypes. | query 4: -1 to 16% |
| A `MemorySegment` access inlines so many bytecodes that `MemoryTable.writeEntry` made a call for each store. | Agrona's `UnsafeApi` in a node; segments remain for a JVM without the option. | query 4: 4 to 15%; 8: 8 to 15% |
| State code is optimized after 5,000 calls, but with the raised thresholds a callee's profile counted only after 20,000. | `-XX:ProfileMaturityPercentage=2`, later withdrawn for its cost in a first window close (`alert-delay.md`) | query 4: 4 to 15%; 8: -1 to 13%, and -17% in its first run; 5: -15 to 14% |
| A hot key was prefetched for each of its records. | Once per batch; a map's key codec is looked up once. | query 4: 3 to 8% |
| Copies of 8 to 64 bytes called the bulk copy. | A loop over words. | query 4: 1 to 7% |
| The sort of a window's records went through three shared lambdas. | One comparator. | query 8: 1 to 4% from the fourth run on |
| A finished job waited up to 250 ms for a heartbeat. | It ends with its last commit. | query 2: the idle time at the end went from up to 300 ms to under 80 ms |

Tried and not kept:

| attempt | result |
| --- | --- |
| `-XX:-ClipInlining`, also with forced inlining of `Unsafe.copyMemory` and `DirectMethodHandle.allocateInstance` | -9 to 9% on queries 4 and 8 |
| `-XX:+UseCondCardMark` on query 4, and `-XX:ObjectAlignmentInBytes=64` on query 2, against false sharing | none, and about -10% |
| Allocation prefetch with `prefetchw`, 512 bytes ahead | none on queries 2 and 4 |
| No inlining of 15 large state methods and of `TimSort` | 19 to 38% in the first run of query 8, and no steady gain later |
| Copying by words in `ByteWriter.writeBytes` | none that repeated |
| Fewer counters in the unkeyed sink's edge; no time checks for a repeated timestamp | 3% and 1% on query 0, within the noise |

## Wrong guesses

- The lower ratios of queries 0, 2 and 7 looked like a regression. One build ranges from 21 to 37 million events per CPU-second on query 2, which covers the difference.
- `Long.valueOf` seemed to cost a quarter of queries 5 and 11, and `lookUpNamespace` a tenth, even where it runs once for 64 records. Both box a `long`.
  The likely cause is that the compiler inlines boxing late and attributes unrelated instructions to it. The namespace cache did not lower that share. Try `-XX:-EliminateAutoBox` when profiling.
- A pair of new clusters for each query took longer to start and warm up than to run. The queries now share one pair.
- Weir's nodes run in sessions of their own and Flink's did not, so Linux gave Flink a smaller share of the busy machine. Both do now.

## Flink

The reference caught wrong counts in Flink's query 11. With aggregation before the shuffle, a new session window can have exactly the bounds of one that is the result of a merge,
and the merged window's state was then lost. A window subclass that never equals a merged window avoids it.

## Remaining distance

- In queries 0, 1, 2 and 7, one compiled loop takes 80 to 89% of a worker's time. About half of it is the generator, which Flink runs too, and the runtime adds about 130 instructions:
  offsets, time bounds, signals and one type check for each function. Code for each task, with its objects as constants, would save about half of those, and would be compiled again after each recovery.
- Query 4 spends 12% in prefetching state, 17% in timers and a fifth in the shuffle, and has no other large term.
- Queries 4 and 8 still compile in their second run, since the start and the end of a job take branches that the optimized code lacks.
- Query 4 shuffles every bid and decodes the auction for each. A cache of decoded values for hot keys has not been tried.
- A combiner of 16 MiB still spills when it is emptied at once, if its keys do repeat behind the cache.
- Firing a sliding window reads each pane once for each of its windows, with a cache miss for each entry: 19% of query 5.

## Regressions after 0.1.0

Medians of three warm runs on 4 cores. Both changes were timed in one build.

| symptom | cause | change | result |
| --- | --- | --- | --- |
| Generator q7 read 47 million events/s instead of 120, with half of its cores idle. | A source task's first alignment limit had no measured rate, so its lead was 30 s. Tasks that read 70 s per interval all paused. | The lead is 10 minutes until the rate is known. | 107, as for 0.1.0 beside it, with all cores busy |
| Generator q1, q3 and q7 read 19.5, 16.3 and 22.2 million events per CPU-second, 66 to 72% of 0.1.0. | Presumably lost escape analysis: a few values pass the time-jump filter. Allocations were not counted. | A partition's first records are decoded at another call site, and each poll extends the bypass. | 19.1, 18.4 and 28.1: 73, 96 and 94% |
| Kafka q0 reaches 79%. | zstd output takes 12% of a profile, and frame compression at least 3%. | None: both save bytes between machines. | |

On a busy machine, neither the JVM's default thresholds nor removing the per-class options recovered q1. Counting young collections and reading `PrintInlining` then found two causes, and a difference of profiles a third.
In each row, two builds ran at the same time on four cores of a busy machine, with a profiler attached.

| cause | change | own gain |
| --- | --- | --- |
| The sink edges had become one class, so the `dontinline` command for a window close's `writeRecord` also applied to unkeyed sinks, and each result escaped. | `UnkeyedSinkEdge` is a class again. | generator q1: from 67% of 0.1.0 to 85 and 89% |
| `advanceLogTime` called `clampTime` too rarely to be inlined. That call kept each `Event` allocated: 64 collections against 45. `Math.clamp` had done the same before. | The expression is written out. | 45 collections; generator q1: 105% |
| An edge with stamps flushed four times per configured checkpoint interval, also in a backlog, whose checkpoints are much rarer. | The flushes follow the current interval, up to 20 ms. | Kafka q3: 6 to 19%; q8: none (-14 to 20%) |

Moving the null check of a decoded value, and a `dontinline` command for `filterValue`, did not change the number of collections, and were not kept.

On an idle machine, the warm ratios went from between 0.73 and 1.05 to between 0.83 and 1.17. Generator q4 is the lowest. From the workers' start through four short runs, it has 18% more samples than 0.1.0:
11 points are compilation, about 4 frame compression and 2 delta packing. Compression stays on between host labels of one machine, since without it only a local cluster would gain, and would no longer model separate hosts.

## Packing in the source

Kafka q0 and q1 were the furthest below 0.1.0, by a quarter. Million events per CPU-second in three warm runs of 10 million events, with both builds at the same time on separate cores of one machine:

| query | 0.1.0 | before this change |
| --- | --- | --- |
| q0 | 0.59, 0.64, 0.74 | 0.42, 0.48, 0.56 |
| q1 | 0.70, 0.70, 0.66 | 0.54, 0.52, 0.52 |
| q4 | 0.85, 0.92, 0.93 | 0.80, 0.87, 0.89 |
| q5 | 1.13, 1.14, 1.31 | 1.09, 1.42, 1.16 |
| q7 | 2.15, 1.94, 1.96 | 1.84, 1.88, 2.01 |
| q11 | 1.55, 1.39, 1.40 | 1.32, 1.46, 1.40 |

zstd took 17% of a profile of q0, and was the first suspect. But a source sent its records unpacked, so they were also copied into frames, compressed for the network and decompressed.
A source now packs them if it has as many tasks as the sink has shards. CPU seconds for 6 million events of q0, in alternating warm runs on a busy machine:

| output | packed by the shards | by the source |
| --- | --- | --- |
| zstd | 10.0, 8.3, 9.9 | 7.3, 8.9, 5.8 |
| LZ4 | 10.6, 8.2, 9.8 | 7.8, 8.6, 6.3 |

The ranges overlap. LZ4 gains nothing, so the benchmark keeps the default. Sources in a declared region still send at once, since records that wait for the marker can lack credit then, and miss that checkpoint.

## Against 0.1.0 after the packing

CPU ns per event in the warm runs of 6 million events from Kafka. Both builds ran at the same time on the same 4 busy cores, with a profiler, and output was not verified.
The current build has [full fetches in a replay](partition-runs.md#smaller-changes) for q0 and q1; the other rows predate that.

| query | 0.1.0 | current | largest differences in the profiles |
| --- | --- | --- | --- |
| q0 | 1,718, 1,601, 1,633, 1,516 | 1,716, 1,771, 1,690, 1,710 | zstd 340 against LZ4's 212, and 100 less in channels |
| q1 | 1,591, 1,486, 1,513, 1,343 | 1,614, 1,570, 1,399, 1,375 | the same |
| q2 | 594, 636, 623 | 651, 668, 708 | compilation 75 against 12 |
| q3 | 885, 666, 711 | 1,136, 1,018, 769 | compilation 167 against 97; task loop and channels 107 against 38, since records are merged by stamp |
| q4 | 1,378, 961, 920 | 1,391, 1,193, 1,418 | compilation 170 against 70; frame compression 33 |
| q7 | 433, 559, 668 | 734, 649, 626 | compilation 60 against 21 |
| q8 | 683, 641, 833 | 1,041, 826, 844 | compilation 92 against 46; zstd 21 |

q1 is level, and q0 takes 6% more. The other queries remain slower. Their runs last 4 to 8 CPU seconds, so each half second of compilation shows; longer runs were not compared.

No parameter of zstd closes the gap. On q0's output, in ns and bytes per record: level 1 takes 349 and 22.5, level -1 315 and 26.7, level -5 274 and 35.5, and LZ4 233 and 42.1. Match tables of 2,048 to 65,536 entries took 317 to 417 ns.
The default stays, since it halves what the brokers store and replicate.
