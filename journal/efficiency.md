# Readings per CPU-second

**Problem.** Twice the tuned Flink job means about 600 ns per reading for everything, including the JIT compiler, the collector and the coordinators.

## Roofline

In ns per reading, for the broadcast join. The floors are estimates for this processor, from bytes moved and instructions needed. The measured values are from a CPU profile
of a warm drain on 8 cores of a shared machine, in one of its faster periods. LZ4 serves as the clock of such profiles: it took 33 ns here, and up to 47 ns in slow periods.

| term | floor | measured | cause of the distance |
| --- | --- | --- | --- |
| fetch, with its checksum | 15 | 31 | two copies, and Kafka's network classes, which never become hot |
| decompression and record framing | 45 | 53 | |
| JSON | 45 | 69 | two strings and a record for each reading; a bounds check for each word |
| keys and join lookup | 20 | 40 | the allocation stream evicts the lookup table from the L2 cache |
| combiner | 40 | 75 | 35 for three or four cache lines in a table of 6 MB per task |
| user code and calls between operators | 20 | 53 | |
| shuffle, window state and close | 40 | 50 | |
| checkpoints and publishing | 15 | 57 | the combiner's table is copied whole; the control code is not optimized by the JIT compiler |
| JIT compiler | 0 | 33 | the close and the control code reach their thresholds only in the second drain |
| collector | 5 | 18 | about 300 bytes allocated per reading (estimated); combiner snapshots survive |
| other | | 35 | |
| total | 245 | 514 | |

The API passes an object per record and accumulator, and the allocation and most cache misses follow from that. The keyed join adds a shuffle of every reading, about 250 ns.

An earlier profile of 895 ns was called flat, and blamed on memory. That was half wrong. A loop of plain arithmetic runs about 10 instructions per ns here, a random cache line costs 10 ns
when misses overlap, and 64 allocated bytes cost 6 ns. The disassembly of the hot methods showed about 2,600 instructions per reading, at 6 per ns: the path was mostly bound by their count.

## Changes

Gains come from a shared machine whose speed varied by 10% between runs, unless marked idle.

| change | own gain |
| --- | --- |
| a combiner before the window shuffle, emptied at each marker | 560,000 to 712,000 per CPU-second; keyed 452,000 to 528,000 |
| its table stays across checkpoints, which store it | to 802,000; keyed to 603,000 |
| its cache misses overlap, in three loops over a batch | to 907,000; keyed to 653,000 |
| a cache of join lookups, with higher C2 thresholds and more inlining (together) | idle: median 954,000 to 1,097,000, with overlapping ranges |
| quicker growth of the checkpoint interval in a backlog, batched lookups, a merger class per accumulator type, and strings copied by words (together) | idle: to 1,248,000 |
| keys are encoded and hashed in batches, which avoids store forwarding stalls | about 15 ns in the profile |
| that, a dense lookup table, and a busy task that keeps its thread (together) | mean of four runs 1,087 to 1,002 ns, with overlapping ranges |
| the compact JSON decoder (`json.md`) | about 20 ns in the profile |
| batches of 128 instead of 32 | about 25 ns less in the two prefetch loops |
| the last four rows together, idle | 1,248,000 to 1,298,000: less than the profiles promised |
| a generated merger updates a flat accumulator where it is stored | 60 to 18 ns in the profile |
| short keys are packed into two words, straight from the string | both encodings 38 to 16 ns; the combiner's probe 27 to 17 |
| a lookup batch resolves its values in separate loops | 63 to about 45 ns |
| the compact decoder as generated bytecode | 99 to 83 ns |
| fetches of up to 4 MiB into reused buffers, and idle fetches that wait 500 ms (together) | fetch 74 to 46 ns |
| the last five rows together, idle | 1,298,000 to 1,507,000, on different days |
| a probe's four candidates are aligned, and the table is at most 3/8 full | the combiner fell from 2.8 to 2.5 times LZ4 |
| small spilled blobs share a file | aimed at 17 ns of file creation, seen when a full combiner is emptied; not timed afterwards |
| the compact decoder checks without branches, and the metaspace starts at 96 MiB (together) | cold drain 1,330-1,600 to 1,090-1,170 ns; warm about 6 ns slower |

The build with the first five of these later rows reached 2.05 times Flink's median in alternating runs, and the build with all of them 1.85 times. The two were not timed against each other.

## Checkpoints and compilation

The roofline above predates this section. A drain of 5 s wrote 1.9 GB in 20 checkpoints, most of them while the interval was still growing or already shrinking, and an empty checkpoint costs about 50 ms of CPU time.

| change | own gain, from single runs on a busy machine |
| --- | --- |
| a replay keeps the longest interval until its last source task has caught up | 20 to 14 checkpoints; writing them 19 to 12 ns |
| an idle job defers its checkpoints until a source asks for one | 40 to 2.5 checkpoints/s; before, an idle grid job used about 3 cores |
| a tenuring threshold of 3 | collector 30-37 to 23-26 ns. With 1 it was 21, but a close then promotes output that dies soon |
| the scan of a JSON string steps by a constant | 60 to 56 ns per document, interleaved in one JVM |
| combiners are optimized after 25,000 calls instead of 100,000 | cold drain 1,698 to 1,399 ns |
| batch methods are not inlined | C2 34 to 22 ns in a warm drain, together with a longer timeout of queued compilations that was not kept |
| the heap is touched at startup | collector 100-125 to 27 ns in a cold drain; a cluster starts 0.2 s later |

With these, the ratio was 2.07. **Part of that is a correction of the benchmark:** Weir's measurement ended when gridcheck had exited, and Flink's when it had printed its summary. Both now end at the summary.
That part was not separated. Weir's median rose by 6%, and Flink's was 5% lower than two days before. The keyed join went from 1.21 to 1.25 times Flink, which is within the noise.

With direct writes and slower fetches (`alert-delay.md`), the ratio was 2.26. The machine was also quicker: Flink's median rose by 12% and Weir's by 22%, so no gain is attributed to those changes.
A warm profile then had 484 ns, twice the floor: combiner 86, JSON 82, join and user code 73, decompression and framing 56, fetch 34, JIT compiler 27 and collector 20.
The keyed join had 899 ns. Its shuffle adds 102 to encode, 52 to decode and hash, and 72 in the network thread.

**Profiled code can be hundreds of times slower than optimized code.** After a deoptimization, the generated merger needed 1.5 s for its next 100,000 calls, and took 188 ns per reading of a whole cold drain.
The likely cause is that each `VarHandle` access has dozens of counters, which four threads share. High thresholds therefore cost more than compile time. Low ones leave the profiles of inlined methods too short to be used.

## Regions

The second region repeats the fetch, decompression, JSON, lookup and user code, which raises the floor from 245 to 390 ns. A warm drain takes about 970 ns, and 684 with one region.
Shares of the workers' CPU time in percent, from one profile each on a shared machine:

| term | warm backlog | live, 1 million readings/s |
| --- | --- | --- |
| event loops of the windows' region | 55 | 44, of which sources 16, window tables 12, snapshots 4 and firing 4 |
| event loops of the alerts' region | 23 | 13 |
| its checkpoint writes and transactions | 1 | 7 |
| fetch threads | 7 | 17 |
| network threads | 2 | 5 |
| JIT compiler | 5 | 9 |
| collector | 4 | 2 |

A live load pays per request: `read` is only a fifth of the time that fetches readings. None of these terms was reduced.
A worker with 4 event loops used 15 to 23 threads for them in 30 s, since the pool grows for each overrun and later ends any idle thread. That rate is too low to matter, but sums over living threads miss most of the loops' time.

JIT options, in thousand readings per CPU-second of the default plan, on an idle machine with unverified output:

| options | cold | warm |
| --- | --- | --- |
| all | 561, 561, 567 | 1,031, 949, 1,086 |
| without the combiners' lower thresholds (chosen) | 588, 597 | 988, 1,066 |
| without the `dontinline` commands | 574 | 956 |
| without any option that names a class or method | 546 | 1,059 |

No group gains on a backlog. The others stay for a job's first close (`alert-delay.md`), which was not timed again without them.

## One region beside 0.1.0

Three alternating pairs on an idle machine gave medians of 699 against 854 thousand readings per CPU-second cold, and 1,534 against 1,772 warm.
The cold drains took 9.0 to 9.7 s against 5.9 to 6.5, and the warm ones 2.2 to 5.3 s against 2.6 to 2.7. That is more than the CPU time explains, and the cause was not found.

One pair of profiles on a busy machine, from the processes' start through two drains of 40 million readings, had 9% more samples. Compilation added 4 points, delta packing 1.5, and frame compression about 1.
In the cold drain, more readings also waited in the join, and spilled. The warm drains of that pair were level.

## The peers beside 0.1.0

Alternating runs on one machine, all verified. Thousands of readings per CPU-second:

| engine | warm | cold | warm median against Flink |
| --- | --- | --- | --- |
| Weir, broadcast join | 1,955, 1,875, 1,805 | 794, 817, 803 | 2.26 |
| Weir, keyed join | 1,095, 1,127, 1,221 | 574, 638, 591 | 1.36 |
| Flink, with a local join and heap state | 830, 997, 801 | 550, 574, 529 | |

Delays in ms, live at 2 million readings/s for 110 s, with 30 s windows and the keyed join. Weir's runs started so that a small first close fell into the 20 s of warm-up.

| pair | engine | alert p50 | alert p99 | alert p99.9 | window p99 | steal time, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Weir | 375 | 1,623 | 2,550 | 6,898 | 1,886 |
| | Jet | 5,091 | 10,174 | 11,592 | 19,874 | 2,591 |
| 2 | Weir | 249 | 729 | 852 | 5,710 | 1,532 |
| | Jet | 101 | 495 | 667 | 5,259 | 771 |
| 3 | Weir | 69 | 217 | 266 | 2,451 | 184 |
| | Jet | 94 | 455 | 616 | 5,935 | 385 |
| 4 | Weir | 50 | 130 | 161 | 1,536 | 34 |
| | Jet | 73 | 381 | 490 | 4,686 | 348 |
| 5 | Weir | 52 | 134 | 164 | 1,639 | 46 |
| | Jet | 99 | 475 | 739 | 5,951 | 673 |
| | target | | 250 | 1,000 | 3,000 | |

Under that load, the largest alert delay was 286, 425 and 327 ms when the leader was killed, and 859, 1,112 and 761 ms when one of four workers was killed during a close.

## What failed

| attempt | result |
| --- | --- |
| compact object headers; `InlineSmallCode=1000`; `ArrayOperationPartialInlineSize=0` | no gain |
| a young generation of 48 MiB, to stay in the L3 cache | no gain |
| `PerMethodTrapLimit=0`, to avoid recompilation | 15 to 25% slower |
| `MaxTenuringThreshold=1` | the collector's share fell from 5.3% to 3.8% in one run, which had full collections of 125 ms; not kept |
| key batches that shrink after 1 ms | preemption kept them small; the limit is 10 ms |
| the in-place merger as a tree of method handles | 60 to 52 ns: all three accumulators were still allocated |
| copying the lookup values so that they are adjacent | no gain |
| `UseCondCardMark`; other allocation prefetch instructions and distances (in a small loop) | no gain |
| default inlining limits; less loop unrolling; no on-stack replacement | warm 11 to 33% slower in single runs, and cold no faster |
| dropping a combiner's snapshot from the heap once it is stored | no gain in the collector's time, and a survivor's rollback would read the store |
| checkpoints 5 s apart in a replay | writing them took 9 ns instead of 12; not kept, since commits must stay within 1 s behind a slow task |
| a padded buffer instead of the decoder's second bounds check | no gain: a chain of dependent loads bounds the decoder |
| short strings copied by words into a private constructor | 6% in a small loop; 12 to 41 ns against 17 in the job |
| a varint reader without a loop for two bytes | 14 to 12 ns, and no change in its caller's total |
| a pause of 1 ms between the reads of a large fetch | fetch 46 to 38 ns; not kept, since it limits the throughput of small fetches |
| the JVM's default thresholds | cold keyed drain 2,526 to 2,065 ns. Thresholds between those and ours added 20 to 40 ns of compilation to a warm drain |
| thresholds of 5,000 calls for all codecs | decoding 100 to 118 ns when warm |
| C1 without counters for inlined calls, or without inlining of `Bytes` | cold keyed drain 2,841 and 2,269 ns, against 2,146 to 2,526 |

## The live load after release 0.3.0

`benchmarks/grid delay --duration 110`, three runs each on 32 otherwise idle cores, with exact output. The two commits ran on different machines, each alternating with Jet, and not with one another.
Only 7469142a has a standby and a checkpoint log.

| figure | 3031a9f4 (0.3.0) | Jet beside it | 7469142a | Jet beside it | target |
| --- | --- | --- | --- | --- | --- |
| alert p99, ms | 74, 80, 79 | 483, 361, 379 | 60, 64, 65 | 498, 460, 381 | 60 |
| window p99, s | 4.3, 4.2, 4.3 | 5.2, 2.9, 3.5 | 2.1, 2.8, 2.7 | 5.0, 3.8, 3.5 | 1.5 |
| cores | 7.7, 7.8, 7.7 | 11.0, 10.3, 10.8 | 5.0, 5.1, 5.1 | 11.0, 11.2, 10.4 | 3.5 |
| alert p99 in a storm, ms | 114, 102, 99 | 896, 579, 594 | 88, 78, 77 | not run | 114 |

The alert worker alone takes 1.8 to 1.9 cores, which is more than half of the target.

## The live load before release 0.3.0

Live: 2 million readings/s from 8 million meters for 180 s, of which the first 20 s are not measured, with 30 s windows and the default plan.
Five consecutive runs each started new processes at a random phase of the windows, and every output record was verified. Delays are in ms. Steal time is how long the virtual cores waited for the host, in all, during the command.

| run | alert p50 | p99 | p99.9 | window p50 | p99 | engine's cores | steal time, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 57 | 220 | 308 | 2,574 | 6,717 | 9.1 | 872 |
| 2 | 37 | 94 | 233 | 1,799 | 5,153 | 7.4 | 29 |
| 3 | 36 | 77 | 104 | 1,689 | 3,750 | 7.3 | 4 |
| 4 | 35 | 83 | 121 | 1,853 | 5,362 | 7.3 | 7 |
| 5 | 35 | 77 | 111 | 1,866 | 5,030 | 7.0 | 5 |
| target | | 100 | 1,000 | | 3,000 | 5 | |

**The first run misses the alert target, and every run those for window delay and cores.**
In two runs with little steal time, release 0.1.0 had an alert p99 of 130 and 134 ms and a lower window p99, 1.5 and 1.6 s. Those runs used the keyed join, and started so that a small first close fell into the warm-up.
Jet's best run beside them had 381 ms and 4.7 s.

### The cost of the fixes since 0.2.0

`benchmarks/grid delay --duration 90` on such a machine, in three alternating runs of release 0.2.0 (a96a28af) and commit 1ec5ce7c. Later fixes are not included. All output was exact.

| run | alert p50 | p99 | window p99 | million readings per CPU-second | steal time, s |
| --- | --- | --- | --- | --- | --- |
| 0.2.0, 1 | 40 | 91 | 5,505 | 0.24 | 56 |
| 1ec5ce7c, 1 | 39 | 77 | 4,440 | 0.24 | 3 |
| 0.2.0, 2 | 37 | 82 | 4,874 | 0.26 | 2 |
| 1ec5ce7c, 2 | 39 | 77 | 3,510 | 0.25 | 2 |
| 0.2.0, 3 | 40 | 102 | 5,689 | 0.24 | 69 |
| 1ec5ce7c, 3 | 42 | 90 | 4,678 | 0.24 | 25 |

By the medians, a reading takes 2% more CPU time, and in the pair with the least steal time 6% more. The p99 delays are lower, but two runs of 0.2.0 had more steal time. The window p99 rests on two or three closes in each run.

## The replays after release 0.3.0

`benchmarks/grid efficiency --rate 2000000`, in thousands of readings per CPU-second, with exact output. The two commits did not alternate with one another.

| replay | 3031a9f4 (0.3.0) | Flink beside it | ratio | 7469142a | Flink beside it | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| cold | 338, 361, 360 | 272, 320, 307 | 1.17 | 357, 396, 426 | 274, 314, 352 | 1.26 |
| warm | 501, 499, 543 | 323, 363, 374 | 1.38 | 511, 511, 545 | 381, 355, 418 | 1.34 |

The live load takes a third less CPU time than in 0.3.0, but the warm replay gained nothing, and the cold ranges overlap. [Its profile](replay-profile.md) has every term.

## The replays before release 0.3.0

A replay of 100 million readings from 1 million meters, first cold and then warm in the same processes. Weir's CPU time includes its coordinators and the submission; Flink's starts with its first source reader.
Figures are in thousands, one for each run. The rows for one region alternated, and the output of their warm replays was verified. The other two rows are from earlier series, and the default plan's output was not verified.

| engine | cold | warm | medians against Flink | target |
| --- | --- | --- | --- | --- |
| Weir, default plan | 588, 597 | 988, 1,066 | 1.1 cold, 1.2 warm | 1.3 cold, 1.5 warm |
| Weir, one region | 721, 699, 683 | 1,778, 1,534, 1,442 | 1.3 cold, 1.8 warm | 2.2 warm |
| Weir 0.1.0, one region, `join=broadcast` | 916, 823, 854 | 1,780, 1,772, 1,625 | 1.6 cold, 2.1 warm | |
| Flink, with a local join and heap state | 550, 574, 529 | 830, 997, 801 | | |

**These targets are missed, and one region reaches 82% of 0.1.0 cold and 87% warm.** The default plan reads and parses its input once per region.

With `join=keyed` and `regions=false`, at 500,000 readings/s on four host labels, one status sample showed 33 bytes per reading into the join and 41 into the windows. The target is 35.
Both include the uncompressed channels within a worker.
