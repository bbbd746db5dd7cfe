# The grid job on the reference deployment

Release 0.1.0 met its delay targets only on one machine. This entry follows the bottleneck on the small shape: 5 worker machines of 8 cores, 6 brokers with 3 replicas, SeaweedFS,
and 2 million readings/s. Each row is one run on virtual machines whose hosts withheld up to 2 cores from a broker, so small differences mean nothing. Delays are in ms.
[The last section](#the-final-runs-at-b9da2249) has the final runs.

## The floor

| change | acknowledgment p50, p99 | alert p50, p99 | window p99 |
| --- | --- | --- | --- |
| first run | 77, 853 | 347, 2,839 | 6,910 |
| one request in flight per producer connection, replica sockets sized by the kernel, clocks set (they differed by up to 80 ms); not timed separately | 27, 246 | 199, 649 | 3,135 |
| the same again | 33, 156 | 335, 828 | 3,457 |
| CUBIC instead of BBR | 1,119, 5,718 | 3,777, 5,845 | 4,502 |

A broker serves a connection's requests one at a time, so five in flight only queue. In the last row a writer fell behind while several machines were starved, so it says nothing about CUBIC.
Larger producer batches were meant to prevent that. They then exhausted the producer's buffer pool at 64 partitions per thread, which cost two further runs.

One replicated write took 18 ms, and a stock transaction over 6 brokers 190 ms: each broker adds its partitions with a write of its own. So the floor now uses one producer for each output partition.

## Weir

The first three rows have 60 s windows. The later ones with a star have 30 s windows, so twice as many of their alerts fall into a close. Only rows 1 and 3 were fully verified.

| build | alert p50, p99 | window p99 | store bytes per reading | what it showed |
| --- | --- | --- | --- | --- |
| 0.1.0, broadcast join | 639, 2,771 | 15,802 | 140 | |
| compact batches and deltas, overlapped transactions; one region | 473, 2,234 | 13,926 | 71 | A checkpoint still has 10 MB and takes 128 ms. |
| regions, placement, zstd output | 217, 2,466 | 11,510 | 52 | The alert region's checkpoints have 1.4 MB, and 76 MB in a close. The combiners' tables are stored in each checkpoint of the windows. |
| combiners flushed, 32 window shards, 8 volume servers instead of 3, other brokers | 199, 1,399 | 16,302 | 37 | The byte budget fell to its minimum: about 50 checkpoints, mostly deltas of open windows. |
| * a budget of 1 s instead of 200 ms; a fixed broker heap | 218, 1,814 | 6,521 | 34 | A close delays the input's acknowledgment by up to 1.2 s. |
| * CUBIC, no slow start after idle | 191, 2,501 | 7,344 | 38 | No visible gain. The setting stayed. |
| * deferral inside a batch and for 750 ms; 8 shards; a replicated write for each 256 KiB | 115, 288 | 5,685 | 21 | A close delays the acknowledgment by up to 270 ms. |
| * a replicated write for each 64 KiB; 3 copies of each small PUT | 149, 384 | 11,821 | 28 | Slower closes and no gain for alerts. A broker lost 1.8 cores. |

The three changes of the seventh row were not timed separately, but they act on different terms. The deferral took the alert region's checkpoint from 870 to 24 kB and its write from 51 to 24 ms.
The other two took the acknowledgment's p99 from 485 to 93 ms. A follower fetches all its partitions in one request, so unreplicated window output queues ahead of the readings, the heartbeats and the alerts.
Two earlier guesses for that stall were not confirmed: the congestion control, and the broker's heap growth.

This was a trade-off, since [replaced](window-close.md) by a limit of 1 MiB: the pacing limits a partition to about 13 MB/s, so the 34 MB of a close take 2.6 s or more. Alerts are the headline, so the pacing is the default.
A close now spends about 1.2 s until its first large commit and then 4 to 5 s in publication. More output partitions, or brokers of their own for them, were not tried.

## The alert path's roofline

| term | p50 |
| --- | --- |
| the input's acknowledgment | 27 |
| the slowest of 8 feeder partitions' next heartbeat, and the fetch (the remainder, not measured) | about 25 |
| waiting for the next checkpoint: half of its 28 ms | 14 |
| markers | 1 |
| PUT | 24 |
| Raft | 12 |
| the transaction's commit, without its markers | 12 |
| total, with the markers and the consumer | 119 |

Only the three middle waits, 50 ms, are Weir's own. With a 2 ms round trip, Raft needs about 5 ms.

## The durable write

| design | write p50, p90, p99 | PUT/s | USD a month at 5 per million |
| --- | --- | --- | --- |
| one PUT, repeated if slower than 75% (two runs) | 30, 40, 58 and 24, 32, 41 | 36, and about 9 repetitions | about 580 |
| three at once (`copies=3`) | 24, 31, 39 | about 108 | about 1,400 |

The difference is within that between the two runs, so one copy is the default. Real S3 has a longer tail, where copies should gain more; that was not measured.
[checkpoint-log.md](checkpoint-log.md) has the other design, a Kafka topic.

## Faults

After a silent alert worker, the region moved to a worker that had restarted 10 s earlier and was still loading state and compiling. Detection took 1.6 s and the catch-up 12 s, with a largest delay of 8,954.
Placement now prefers workers that are over 30 s old. That change has a simulator test and no timed run.

The first run with 10 minutes without the sink never recovered. The outage was made by raising the output's `min.insync.replicas` while a broker was down, and the progress topic followed that setting up but not down.
The second run had the fix, regions, the same 600 s outage, and a shorter broker pause (20 s instead of 30) and quota (65 s instead of 100).
A test then still hung once: a leader that is elected below `min.insync.replicas` refuses offset requests until its next append. The sink now appends an abort marker then. Ten repetitions passed, and appended five such markers.

## A worker's memory

A worker of 512 MiB reached 571 MiB in an audit test. zstd's native contexts were the first guess. Native memory tracking showed up to 209 MiB of JIT arenas instead, so a compilation is now limited to an eighth of the budget. Which method needs that much is not known.

## The machines

| guess | measurement |
| --- | --- |
| Socket buffers limit a flow to 35 MB/s. | No. With BBR, CUBIC or initial buffers of 4 MiB, one pair of machines carried 120 to 135 MB/s in messages of 1 MiB, and another 44 to 47. |
| The first use of a page is slow. | Yes. A write to the page cache ran at 190 to 340 MB/s on ten new machines, and at 820 to 4,400 once the cache had been filled. |

With filled caches, 8 brokers, two replica fetchers and 4 readers, the floor's alert p99 fell from 1,010 to 360. These were not timed separately.

One run with 30 s windows changed the sink's limit on unreplicated bytes from close to close. The store's writes bounded all those closes, so only the alerts differ:

| limit | largest alert delay in each close | ms to publish 8 MB, roughly |
| --- | --- | --- |
| 256 KiB | 285 | 400 |
| 512 KiB | 688 | 530 |
| 1 MiB | 326, 380 | 340 |
| none | 351 | 440 |

The limit followed the wall clock, so the attribution to closes is approximate, and the run shows no order.

## The full shape

| build | alert p50, p99 | window p99 | cores | what it showed |
| --- | --- | --- | --- | --- |
| regions | 292, 1,253 | 11,395 | 47 | A machine used 0.5 cores without any load. |
| [fewer wake-ups](light-workers.md), [stripes and packing](window-close.md); the better floor | 149, 550 | 4,973 | 26.5 | The alert region could defer only 65 ms of readings, and so stored 14 MB at a close. |
| more deferral, a 10 ms interval, less inlining | 152, 325 | 5,521 | 23.4 | A close's first checkpoint has 330 MB and takes 2.4 s. Raft takes 23 ms, and the JIT compilers 4 cores. |

Each row is one run, and its changes were timed together.

On the small shape, stripes alone gave a window p99 of 5,394 in one run, and with the overlapped publication 3,889 to 4,669 in three.
Its alert p99 did not improve: 238, 247 and 487 before, and 263, 392 and 397 after, on other machines. The quicker publication and the 10 ms interval may each cost alerts something, and neither was timed alone there.

## The full history

- A volume server of 4 GiB was killed for its memory with 1 GiB of uploads in flight. The limit is now 256 MiB, which has not been tried.
- The run has two closes instead of three, since one part had to be built again.
- A load writer started 6 s late, which [doubled the alert region](placement.md).
- The root exhausted its heap of 500 MiB after four attempts in 30 s, and later another worker did. No heap dump exists. By reading, each attempt started a garbage collection beside the previous one's,
  and each holds 806,400 names, an estimated 150 MB. They now run one at a time. Ten times as many files would still not fit.
- The first close took 7.5 s, with two checkpoints of 2.1 s each before its first large output. The second followed a destroyed machine by 16 s.

## Jet

One run had an alert p50 of 961 and a p99 of 3,068, with a sawtooth of 2 to 3 s also between closes. Its settings are those of one machine, and its cause was not examined, so tuning might lower it.

## The final runs at b9da2249

One zone with 8 brokers and a round trip of 2 ms, and no checkpoint log. The verified sixteenth of the keys was exact. Bold figures missed the targets of that time.

| run | alert p50 | p99 | its target | p99.9 | window p99 | input acknowledgment p99 | engine's cores | store bytes per reading | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| small shape 1 | 144 | **263** | 257 | 382 | 3,889 | 97 | 7.6 | 18 | 1.4 |
| small shape 2 | 155 | **397** | 280 | 582 | **4,669** | 120 | 7.8 | 18 | 2.0 |
| small shape 3 | 197 | **392** | 266 | 513 | **4,583** | 106 | 7.5 | 19 | 1.9 |
| full shape | 152 | **325** | 259 | 431 | **5,521** | 99 | **23.4** | 25 | 1.5 |
| floor, small shape | 151 | 360 | | 596 | 3,625 | 150 | 4.6 | | 1.5 |
| [Jet](../benchmarks/deployment/README.md#jet), small shape | 961 | 3,068 | | 3,725 | 9,265 | 227 | 12.1 | | 2.1 |
| target | | | | 1,000 | 4,500 | | 18 at the full shape | 40 | |

The full shape with 1.26 TB, for 570 s with two closes. Two workers exhausted their heap, and the alert region ran on two workers.

| event | result | target |
| --- | --- | --- |
| `savepoint create --pin` | 10.6 s | 60 s |
| the leader is killed | fault delay 1,020 ms | 1,500 |
| an alert worker is killed | **1,754** | 1,500 |
| its machine is silent | **4,585** | 4,000 |
| its machine runs a tenth of the time | 1,753 | 4,000 |
| a machine of window workers is destroyed, 16 s before a close | 469 | |
| a window worker is killed | 489 | |
| all workers restart with empty disks | 11,815 | |
| window delay p50; p99 | **6.7 s; 12.4 s** | p99 4.5 s |
| most store reads in a second | 1,472 MB; 10,450 requests | the limits of 4,000 and 20,000 |
