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

The build with the first five of these later rows reached 1,447,000 to 1,588,000 on an idle machine, 2.05 times Flink's median in alternating runs. The final build reached 1,352,000 to 1,521,000, or 1.85 times,
and its cold drain rose from 528,000 to 682,000. The two were not timed against each other. If the difference is real, the candidates are the checks without branches and the lower
compile thresholds of a close (`alert-delay.md`), which both trade warm for cold speed. The keyed join's warm figure has not moved, although its local profile did; that is unexplained.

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
