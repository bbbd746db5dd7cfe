# The shuffle into windows

**Problem.** Live, the grid job spent 281 ns per reading on its shuffle and 270 on the task loop and wake-ups. With 8 million meters and 7.5 readings per window, no combiner absorbs any of that.

## Method

`benchmarks/workloads/shuffle/run 1500000 6000000 40` has the grid job's accumulator without Kafka: 12 sources and 12 window tasks on three workers and two hosts.
It ran on 4 cores of a machine with two runnable threads per core, under async-profiler. Figures are ns per reading from the 20th to the 40th second, one run for each column, all with exact totals.
The window table did not change, so its row shows the noise.

| term | before | deferred frames | and the writer, 32 KiB | and the spare credit flag |
| --- | --- | --- | --- | --- |
| parking and waking event loops, timers | 154 | 58 | 52 | 43 |
| network threads | 97 | 51 | 55 | 40 |
| task loop | 78 | 41 | 45 | 32 |
| encoding, sampling for the combiner | 74 | 61 | 59 | 54 |
| copying and sending frames | 43 | 29 | 35 | 33 |
| compression, both directions | 30 | 25 | 31 | 27 |
| **sum** | **476** | **265** | **277** | **229** |
| sources and window table | 477 | 393 | 439 | 374 |
| context switches per second: event loops, network | 2,719, 1,262 | 622, 490 | 376, 479 | 266, 351 |

Three alternating runs of 36 s without the profiler compare 574d3bbc with 56f67822, which adds only these changes. The machine was heavily loaded, and all totals were exact.

| ms/s of the three workers | before | after |
| --- | --- | --- |
| event loops, network and timers, with the sources and the window table | 708, 469, 545 | 400, 442, 414 |
| compilation | 215, 240, 215 | 51, 72, 59 |
| all threads | 953, 746, 796 | 493, 559, 511 |
| context switches per second of the event loops | 2,667, 1,315, 1,496 | 223, 235, 229 |

Without compilation, the median gain is 87 ns per reading, about a third of that in the profiles. The grid job itself was not timed with and without these changes.

## Wake-ups

The first guess was that bytes and copies cost most. They were a third. Each batch of 16 KiB woke a window task for 150 records, each grant woke a source, and every source reported its time to every task ten times a second.
The code of a slice also runs too rarely for the C2 compiler, and with cold caches.

No output waits for a frame into a window before a close. Such frames now carry a flag, with which they wait in the link and in the receiver's queue. One timer of the attempt wakes the receivers.
A sender sets the flag only while half of its window remains, so a saturated channel behaves as before. A marker and the flush for a close have no flag.

**Failed: the receiver infers the sender's credit.** It repeated a deferred grant once it had received half of the window before it, as relayed channels did. It cannot tell whether that grant has arrived,
so on a fast channel it repeated every one. A second flag now tells it whether the sender has spare credit.

## The writer

A copy of `InlinedAccumulatorWriter` for each edge inlines the key function, the accumulator's constructor and both codecs. Its gain is within the noise of this job, which has few types.

## Light workers

Ten workers with 7 window tasks and 5,000 readings/s each, behind relays, with two sources and four sink shards:
`SUBMIT_ARGUMENTS='--param weir.relay-min-workers=4 --param weir.narrow-parallelism=2' benchmarks/workloads/shuffle/run 50000 200000 50 --workers 10 --hosts 2 --threads 7 --worker-memory 1500m`.
Figures are means for one worker, relays included, from one profiled run each.

| | event loops, ms/s (switches/s) | network | timer |
| --- | --- | --- | --- |
| before | 14.5 (38) | 15.4 (51) | 8.9 (46) |
| after | 7.0 (10) | 8.0 (24) | 3.7 (18) |

**Failed: one wake-up delay of 100 ms.** A relay already delivers once per tick, so the timer only added two wake-ups to each delivery. The delay is now 1 s until 512 KiB wait.
Each task also reported its time downstream on its own timer. Those reports now fall on multiples of their interval, and are deferred. What remains is mostly the network's tick and its pings.

## Frequent checkpoints

The alert region has 8 sources and 16 sink shards, and about 70 checkpoints per second. Each had 128 markers and about 78 frames with only the time, woke each shard 2.4 times with its commit, and armed 24 alignment timers.
A sink now wakes for its last marker, gets the time every 250 ms, and arms no timer if it is aligned at once. That gain was not timed.

## Not built

These are estimates from the last column above.

| option | why not |
| --- | --- |
| columns without the position and the log time | The header would shrink from 34 to 14 of 110 bytes. The terms that grow with bytes are about 80 ns, so that gains about 15. It needs a second format of channel state, and a failed merge could no longer name its record. The window table reads a frame as columns through `RecordBatch` instead. |
| the hash in the frame | Computing it again costs 2 to 5 ns, and its 8 bytes would add half to a compressed record. |
| no compression between host labels of one machine | It costs 27 ns, and the bytes that it saves cost about 30 on loopback at the measured 0.62 ns each. |
