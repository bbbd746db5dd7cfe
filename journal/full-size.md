# Where the time goes at the full size

**Question.** With 2 TB of state, 400 workers and 2 million readings/s, where does the time of a close and of an alert go, and does the cluster survive a destroyed machine and a restart with empty disks?
One machine cannot answer that: it has a thirtieth of the disk space, and the cores of 4 of the 25 worker machines.

**Method, fixed before the run.** One run of the full shape in three zones, with 8 million meters, 288 slots of `history-depth=46` on a store of one replica, and the job's 5-minute windows.
It has three closes. A machine is destroyed after the first, and all workers restart with empty disks after the second.
`benchmarks/deployment/local --zones 3 --history-slots 4 --history-depth 46` rehearsed it at 20,000 readings/s, with exact output.
A second run, after the fixes that the first had shown, has two closes and the restart.

| | first run | second run |
| --- | --- | --- |
| commit | 5ca0d9ad | 7f0dfaa2 with f690f8fe |
| machines | 25 of 8 cores for 400 workers and 2,870 tasks, 9 brokers, 108 volume servers of one core. Virtual, with a round trip of 3 ms between zones. | the same; the destroyed one was replaced |
| stored state | 2.08 TB | the same |
| cores of the workers and the coordinators, over one window | 19.5 | 17.7 |
| alert p99, which the restart sets | 8.8 s | 8.5 s |
| output | exact, in the verified sixteenth of the keys | exact, likewise |
| most cores that a host withheld from a worker machine; from a broker | 4.9; 2.4 | 1.9; 2.4 |

## The table

Times are seconds after a close is due. A triple is when half, 90% and all of the 25 machines had finished the phase. `close-phases` and `machine-time` print them.

| | run 1, close 1 | close 2 | close 3 | run 2, close 1 | close 2 |
| --- | --- | --- | --- | --- | --- |
| **the close took** (the limit is 1.0) | 16.0 | 6.4 | 13.6 | 6.6 | **5.2** |
| results computed ahead | 0.7, 1.7, 2.9 | -2.0, -1.8, -1.5 | -0.7, -0.2, 0.4 | -0.2, 0.1, 0.6 | 0.4, 0.5, 0.5 |
| the watermark has reached half of the tasks | 7.8 | 1.6 | 2.8 | 1.6 | 0.5 |
| windows fired | 8.0, 8.2, 9.3 | 2.3, 2.4, 2.5 | 3.0, 3.3, 3.4 | 1.7, 1.8, 2.0 | 0.8, 1.0, 2.5 |
| last checkpoint written | 12.1, 12.8, 14.0 | 4.1, 4.3, 4.3 | 5.3, 5.5, 5.5 | 3.4, 3.7, 3.8 | 3.6, 3.7, 3.7 |
| published | 14.7, 15.6, 16.0 | 4.8, 5.8, 6.4 | 10.6, 13.6, 13.6 | 4.9, 6.1, 6.6 | 4.0, 5.0, 5.2 |
| the long tail, from 90% to the last | 0.4 | 0.7 | 0.0 | 0.5 | 0.2 |
| worker machines up to the 90%, in % of their cores: computing | 18 | 16 | 16 | 21 | 18 |
| sending and receiving: the kernel, the tunnels and the S3 gateway | 6 | 6 | 6 | 7 | 7 |
| % of the time in which any thread waited for a disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| withheld by the host | 14 | 11 | 15 | 9 | 11 |
| waiting | 62 | 67 | 63 | 63 | 64 |
| what they waited for, in s: the watermark, the checkpoints, Kafka | 7.8, 4.6, 2.8 | 1.6, 1.9, 1.5 | 2.8, 2.1, 8.1 | 1.6, 1.9, 2.4 | 0.5, 2.6, 1.3 |
| why the last were last | One slower machine, with 4.9 cores withheld, was last in three phases. | A few shards' publications took 1.5 to 2.3 s, and the median 0.3. | The shards of three output partitions took 4 to 8 s. | A few shards' publications took 1.5 to 2.0 s. | Three tasks waited 1 to 1.6 s for the checkpoint's byte budget. Two of eight equal partitions ended a second after the others. |

"Computing" is the workers' CPU time, and includes the 2 million readings/s that keep arriving, which take 8%. "Sending" is all other busy time of those machines.
The waits are the differences between the phases' 90% figures. The third close followed the restart by three minutes, and `main` had caught up 10 s before it.

**The limit.** A close has 8 million windows and 290 MB of output, and each of the 8 output partitions gets a million records. Kafka validates a partition's records one after the other, at [0.85 µs each](speculative-firing.md) at best.
The store's copy can overlap that: 12 MB for each machine, at the [100 MB/s](window-close.md#stripes) that one reaches, is 0.12 s. The last reading's acknowledgment, the commit and the transaction's markers add about 0.1 s. So the limit is about 1.0 s.
Kafka's stock clients, with precomputed windows and no state, needed [5.3 s](../docs/benchmarks/performance.md#the-reference-deployment) on brokers of this kind within the same hour.

| one alert, in ms, before the restart | run 1: typical, slowest 1% | run 2 | limit |
| --- | --- | --- | --- |
| **in all** (the slowest 1% is that of each second's largest delay) | 333, 1,225 | 324, 1,480 | 30 |
| the input's acknowledgment | 42, 205 | 44, 257 | 5 |
| the checkpoint's markers | 9, 87 | 4, 38 | 0 |
| the append to the checkpoint log | 25, 92 | 29, 127 | 5 |
| the commit | 35, 161 | 24, 97 | 3 |
| the publication, until Kafka confirms it | 32, 159 | 30, 188 | 10 |
| the rest, not measured: the slowest feeder partition's heartbeat, the fetch, the wait for the next checkpoint, the transaction's markers and the consumer | 190 | 193 | 7 |

The limit counts round trips: 2 ms to a broker and 3 ms to its follower for each replicated write. The totals' medians and the acknowledgments are of the whole run, and "in all" is the worst of four writers.

Over one whole window of the second run, the workers used 17.1 cores and the coordinators 0.6. The limit is 0.6 cores, at [295 ns per reading](replay-profile.md).
In the first run, a worker with only window tasks used 16 ms of CPU time per second, of which 2.8 in the JIT compilers. So 400 of them take about 6 cores, before the sources and the closes.

## What follows

**The machines mostly wait, so the coordination has to change.** They are a fifth busy, and the tail is short.

| finding | change | result |
| --- | --- | --- |
| The alert worker's machine was short of processors, and `RegionThrottle` then limited `main` on all 25 machines. Each source needed 47% of a thread. The rule gave it 25% or less, and a tenth more in each second. | [It limits only that machine, and ends sooner](overload.md). | The watermark was 7.8 and 1.6 s late in the first two closes, and then 1.6 and 0.5 s. The second run also lacked the slowest machine, so that is not this change's gain alone. |
| After the restart, the sources read ahead of the feeder events, and 3.1 GB waited in the joins. `main` read 0.1 to 0.6 million readings/s for the next 30 s. | [The readings stay in Kafka](join-wait.md) while the versions are behind. | `main` caught up after 65 s instead of 190, and no sample showed waiting records. |

What stands in the way of twice the limit:

- **The output crosses the network three times after the close is due:** to its shard, to the store, and to Kafka. That takes 4 of the second run's 5.2 s, although the bytes are known before. [Storing and writing them ahead](speculative-firing.md#what-stands-in-the-way) is not built.
- **A checkpoint of 400 workers takes 0.3 to 2 s,** and a close needs two or three in sequence. The markers alone take 0.15 to 1 s.
- **The watermark follows the slowest of 16 sources,** which share their machines with the computation ahead. That takes 30% of all cores in the last 5 s.
- **The alert region stays on a machine that loses a sixth to a third of its cores,** since it moves only below a third of the processor time. It had the same machine in both runs, while 11 others lost under 0.3 cores in the second.
- **These hosts withhold a fifth of the brokers' cores.** A replicated write takes 25 to 45 ms there instead of 5, and an alert has about six in sequence.

## The rest

| | first run | second run |
| --- | --- | --- |
| building the history on 24 machines; merging it | about 15 minutes; 99 s | |
| `job submit --link-savepoint` | 147 s | 135 s |
| a machine is destroyed: the largest alert delay | 0.9 s | |
| all workers restart with empty disks: the largest alert delay | 14.4 s, of which 10 until its region ran again | 12.8 s |
| most store reads in a second | 1,631 MB; 8,830 requests | 1,619 MB; 8,695 |
| workers that ended by themselves | 0 | 0 |

The destroyed machine was the slowest one, which helped the later closes.
