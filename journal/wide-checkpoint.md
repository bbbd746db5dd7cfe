# The duration of one wide checkpoint

**Problem.** A checkpoint of 400 workers took 0.3 to 2 s. Once a close is one checkpoint, that duration decides when its output commits.

## Where the time goes

`benchmarks/workloads/grid/checkpoint-phases` on the three closes of one run at 923f6c3d: 400 workers on 25 machines, without a history, and with exact output.
Each checkpoint had 414 to 446 MB. Cells are ms since its start, at which half and all had finished, on each machine's own clock.

| step | close 1 | close 2 | close 3 |
| --- | --- | --- | --- |
| the 16 sources have sent their markers | 157, 348 | 130, 371 | 29, 105 |
| the 32 shards have all markers and their output | 546, 584 | 539, 547 | 207, 218 |
| each shard has written 8.7 MB of stripes | 852, 892 | 839, 1,020 | 529, 776 |
| each group's first worker has verified them | 934, 987 | 925, 1,077 | 577, 840 |
| it has written the group's object of 6 MB | 1,126, 1,235 | 1,122, 1,408 | 794, 1,125 |
| the root has all acknowledgments | 1,238 | 1,412 | 1,129 |
| committed | 1,298 | 1,485 | 1,184 |

- **The store takes 0.65 to 0.9 s, in three steps.** The last two take 0.34 to 0.39 s, and wait for the first although the group's bytes have been ready since the window tasks' snapshots.
- **The markers wait for the slowest source.** It needs 100 to 270 ms after its own last marker, and the median 22 to 63. The last was always on one of two machines. That suggests a lack of processors, but was not profiled there.
- **From that source to the shards takes 110 to 240 ms,** through 2,800 tasks and two relays. A shard needs 3 to 11 ms after its last marker, and at most 51.
- The tree takes 4 ms. The commit takes 55 to 73, with the leader's listing of the store.

A profile of 2,800 window tasks and 32 shards on 8 local processes was flat. Sending markers, granting credit and checking the alignment each took under a tenth of the event loops' time.

## Decision: a shard's worker writes its own object

A worker with a shard behind windows leaves its write group, if the windows have at least four times as many workers as the shards. Its stripes are then followed only by its index, and need no verification by another worker.
The group writes at the same time. The placement already records each worker's object, so no format changes.

| ms, for each close of a run | in groups | own objects |
| --- | --- | --- |
| 400 workers: from the last shard's snapshot until the checkpoint is durable | 654, 865, 911 | 575, 443, 544, 481 |
| the same runs: from its start until its commit | 1,298, 1,485, 1,184 | 1,348, 1,080, 1,050, 946 |
| 17 local workers behind the delay proxy: from its start until it is durable | 1,606, 1,352, 1,022, 882; and 1,913, 1,283, 1,243, 902, 1,199 | 792, 794, 821, 998 |

The runs on 400 workers are one each, of 923f6c3d and b34e5af0, on different clusters and with other changes between them. The group's object is now the last write, and takes longer beside the stripes: up to 460 to 800 ms instead of 250 to 480.
The local runs used a patch without the factor of four. The second one in groups reached its time limit before its verification; the others were exact. The cores were not free for three pairs.

In the simulator, with 128 workers and 10 shards of 9 MB, eight closes committed after a mean of 814 ms instead of 842, which is within their spread. Its groups have almost no state, so it lacks the large object that this removes.
`BurstWorkerTest` kills a worker during such a close. One run on 35 processes, in which a shard's worker was killed, had exact output.

**Cost.** Each checkpoint at the full size has 57 objects instead of 25. The byte budget's first and lowest values grow with that count. A group whose relay has a shard needs links to another first worker.

| option | why not |
| --- | --- |
| the group's object beside the stripes or their verification | A recovery takes a checkpoint whose objects exist as complete. |
| a lower limit for a part, so that all workers write stripes | It needs 400 more requests, and keeps the verification. |
| deferring the shards' grants, of which a close has up to 89,600 | The profile promised under a tenth of the markers' CPU time. Not built. |

## The simulated close

`WideCloseTest` has 48 workers, 16 sources, 336 window tasks and 32 shards; `-Dweir.fullShape=true` has 400 workers. Hosts pause at random, zones are 3 ms apart, the store has the delays of S3 without hedging, and the sink takes a close in 1 s.
It has no CPU time: firing is free, and each hop of a marker takes 20 ms at the median instead.

| before a close was one checkpoint, in ms | 48 workers, 18 closes | 400 workers, 2 closes |
| --- | --- | --- |
| the sources hold the closing watermark | 0 once, and otherwise 114 to 458 | 535, 575 |
| checkpoints from the due time on | 1 once, and otherwise 2 | 2 |
| committed | 672 to 1,171 | 1,623, 1,701 |
| visible | 1,700 to 2,167 | 3,097, 3,224 |

## Wrong guesses

- The first simulation had no delay of markers and 2,700 channels. Its interval was so short that it hid the held watermark.
- The shards were suspected, since each checks 2,800 channels. They take a few milliseconds.
- The [drain limit](drain-limit.md#the-cost-on-a-wide-job) was suspected in a close. It slowed the start and the recovery instead.
