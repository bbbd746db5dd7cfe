# The CPU time of a window close

**Problem.** A close of 8 million windows took 4 to 6 s, against a target of 1.5 s. It is bound by CPU time, about 2 µs per window.

**Result.** The target is missed. A later close takes about 2.5 s and a process's first 3.7 s. The figures of each row include the other changes of that day, such as the new window table.
Each is one live run at 2 million readings/s on an otherwise idle machine, with the engine on 16 of 32 vCPUs, and with unverified output.

| build | largest window delay of each close, s | CPU time of the JIT compilers in the first close, s |
| --- | --- | --- |
| reused zstd contexts, old window table | 6.2, 3.8, 4.9 | 6.1 |
| all changes kept below | 3.7, 2.4 | 4.6 |
| the same, with deferred input and 4 alert shards | 3.8, 2.8 | 4.2 |
| all changes kept below, a later build | 3.6, then two closes with 1,266 s of steal time | 5.2 |
| the same, with spaced checkpoints | 3.8, 2.6, then a close with 506 s of steal time | 5.4 |

## Profile and roofline

A first close, in ns per window, with a profiler attached and all vCPUs busy. The floors are for one thread on an idle core.

| term | floor | measured |
| --- | --- | --- |
| scan | 20 (estimated) | 170 |
| history | 50 (estimated) | 290 |
| JSON and key | 70 | 350; 230 in a later close |
| packing at the marker, mostly zstd | 300 for all packing | 330 |
| packing between markers, decoding and user code | | 420 |
| publishing | 30 (estimated) | 340 |
| JIT compilers | 0 | 600 |

The twelve event loops are busy from about 0.2 s until shortly before the last window is visible, so little time is spent waiting.
Meanwhile the broker and the consumer rise from 7 to between 11 and 14 of their 16 vCPUs, so they would not follow a close that is twice as fast.
Firing during the lateness interval, with a prepared transaction, is the only design left that takes this work off the path. [Speculative firing](speculative-firing.md) later took the first part.

## Kept

| change | own gain |
| --- | --- |
| one zstd context for many batches, instead of Kafka's stream | 634 to about 600 samples in a profile of 5 million windows, with batches of 100 kB. A prototype gained 144 ns per window there, and 342 with batches of 10 kB. |
| a match table of 4,096 entries, and matches from 7 bytes | the table below |
| batches are merged only if their request is below 16 KiB, or they are below 4 KiB | Not timed by itself. A close has batches of 7 to 10 kB, and eight of them share a request to one broker, so most were compressed twice. |

CPU ns and bytes per record, interleaved in one JVM. The last two inputs are synthetic.

| input | level 1 | 4,096 entries (kept) | 512 entries |
| --- | --- | --- | --- |
| the grid job's windows | 389, 30.9 | 302, 29.8 | 263, 28.3 |
| Nexmark's events | 373, 42.0 | 314, 43.3 | 400, 76.9 |
| web requests | 403, 45.1 | 362, 45.5 | 381, 52.3 |
| English text | 2,281, 228 | 1,956, 260 | 1,814, 320 |

A small table finds matches in the latest records, whose offsets repeat. The smallest is best for the grid job and far worse for the others.

## Not kept

| design | idea | result |
| --- | --- | --- |
| deferred input (`experiments/read-deferral.patch`) | With the old window table, reading and merging took half of the loops' time in a close. A source that feeds only windows paused for up to 2 s while every thread had windows to fire. | No gain. The new table had already cut that share. Probably the pause also ended whenever a task waited for credit, and the catch-up fell into the close's tail. |
| spaced checkpoints (`experiments/close-interval.patch`) | 160 ms between checkpoints instead of 50 to 100, for larger batches and fewer requests. | 26 checkpoints instead of 37, and no less CPU time or delay. Steal time spoiled the later closes of both runs. |
| 4 alert shards instead of 8 | Half as many transactions. | The alert worker used about 2 cores with either. |

## Wrong guesses

- The copy into a shard's buffer seemed to cost 90 ns, which suggested encoding straight into batches. The samples belong to the misattributed `lookUpNamespace` of [Nexmark](nexmark.md#wrong-guesses). Both copies together take about 50 ns.
- Markers seemed to queue behind firing. They take 30 to 100 ms because each task packs its output first, which is work that the close needs anyway.
