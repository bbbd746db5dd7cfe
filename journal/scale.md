# Scale

| problem | evidence | change |
| --- | --- | --- |
| a connection per worker pair | 144,000 at 1,000 workers, by calculation | relays: at most 8,400 on a 64 by 1,000 edge; not timed against direct links |
| a fixed budget of 200,000 markers/s | 9.4 cores at 100 workers; it would mean 900 ms at 2,800 tasks | pacing by measured marker time, and a narrow side of 16 to 64 (not timed against 64) |
| class metadata | 27 MB of 85 MB per worker | a shared archive: 48 MiB per worker at 1,000. Compile thresholds times 4 saved 8 MiB |
| leader lost during deployment | at 400 and 1,000 workers on one machine | lower worker priority, and deployment through relays |
| restart storm | 10 attempts at 70 starved workers | longer timeouts until an attempt's first commit |
| restart storm below 200 workers | 14 and 37 attempts at 140 and 240 workers on 6 cores, where those timeouts were no longer than usual | the silence doubles with each attempt that is lost before its first commit: 6 attempts at 140, in one run |
| those timeouts | a destroyed machine cost 64 s: the next attempt used its other workers, whose heartbeats were newer | overdue workers expire together: 6.3 s, and 7.6 s for the root's machine |
| the collector held every name | up to 512 objects per worker, by calculation | a streaming scan and one bit per object |
| equal channel memory for each task | at 2,800 tasks, joins and sinks had batches of 700 bytes; a quarter of a join's samples were in the flush, and sinks were 96% busy at 520,000 windows/s | half of it is divided by channel count. A last close of 8 million windows then took 8 to 15 s; not timed against the old rule under equal conditions |
| leader at 0.27 to 0.30 cores with 1,000 workers | over half in the network thread, most of that in the kernel; a sort of all workers five times a second | heartbeats are read every 4 ms, and the sort is skipped without a spare worker: 0.19 to 0.21 cores, but on another machine. The one follower of both runs gained only 7% |
| all workers probed one object | during a stall, every SeaweedFS gateway logged contention for its lock | one object per worker |
| 400 workers at p99 13.5 s | one SeaweedFS server took 150 MB/s | several servers, and [one object per machine](write-path.md): a write fell from 1.8 s to 160 ms, by both together |

## Credit between machines

Four machines drained 1.3 million readings/s and one drained 0.9 million, with idle cores and a quarter of the network's rate. The guess was the checkpoint uploads.
They cost a fifth, but the credit window cost more: a source stops when any channel lacks credit, so it sees the worst delay of all its grants, and not the 2 ms round trip.
Rates in million readings/s, from single probes of about 10 s:

| window | 4 machines, no checkpoints | 4 machines | 16 machines |
| --- | --- | --- | --- |
| 30 ms, up to 512 KiB | 1.6 | 1.3 | 1.4 |
| 175 ms, up to 512 KiB | | | 3.7 |
| 175 ms (200 ms on 4 machines), up to 4 MiB | 2.6 | 1.8 | 4.5 |

Jobs on several hosts now use the last. Its cost is a longer queue in front of a slow task; the effect on a job with several host labels on one machine was not timed.

That left machines half idle. The join with the largest feeder was 39% busy and 44% backpressured, while its consumers were at most 38% busy and their queues empty:
it sends 3.3 times the mean, and had the same window as every other producer. Single probes of 30 s on 16 machines, which were slower than those above:

| window | million readings/s |
| --- | --- |
| equal for all channels | 2.24 (2.72 in a longer run) |
| in proportion to the channel's share of the input (kept) | 3.37 |
| the same with 700 ms instead of 175 ms | 3.65, with five times the channel state in checkpoints |

The busiest machine then used or was denied 1.85 of its 2 cores, over half of that outside Weir. Key ranges in proportion to each machine's speed were not tried.

## 400 workers with a large history

A history of 200 GB would have taken 2.3 hours to build and half an hour to copy. Parts that are merged by their manifests take 4 minutes; threads inside one build were not needed for that.
A linked savepoint is only read. Letting the job own it would reclaim its space, but cancelling the job would then delete the user's only copy.
Reading adjacent manifests with one request cut the submission from 34 to 63 s to 20 s, and the merge from 37 s to 22 s, on different machines.

Single runs of 2 to 4 minutes at 2 million readings/s, with windows of 60 or 90 s. Steal and the age of the JVMs differ between them, and change the result by more than most changes do.

| change | result |
| --- | --- |
| prefetch of the history slot | The first windows appear after 1.3 s, where tasks used to wait 2 s for the store. The p99 was 13.7 s, against 19 s on other machines. The job names the namespace: a guess from earlier closes fails at the first, and a trial call could repeat a function's side effects |
| 32 sink shards instead of 8 | Window p99 9.5 and 6.4 s instead of 13.3 and 13.8 s. Markers took 132 instead of 125 ms |
| packing chunks in 2,800 producers | Its buffers never filled, so a checkpoint of 2.4 GB stored the close uncompressed. Without packing on edges above 2,048 channels, the largest has 0.7 to 0.9 GB |
| a flush after 128 to 256 deltas, to shorten a restore | Reverted: the write's p50 rose from 213 to 448 ms. That run also had new JVMs and a resumed gateway, so the cause is uncertain |
| frontiers between markers, and a longer alignment in ordered sinks | With unaligned checkpoints, alerts had lagged about four behind. The largest alert delay in a job's first close was 9.7 s before, and 3.8, 4.9, 5.0 and 8.5 s after. Not timed separately |
| no lock on a blob while it is read | The first checkpoint after the loss of a machine had waited for the slowest load: 2.3 to 4.5 s. It now takes 1.1 to 1.9 s. The fault delay did not follow: 8.8 to 10.9 s before, 8.8 and 9.8 s after |
| lower priority for compiler threads | C2 took 57% of the workers' CPU time in a first close. The change showed no gain beyond the noise, and was not kept |

Loading moved tasks is bound by the read limit: 115 requests/s for each of 112 workers, and up to 512 deltas. A killed worker cost 2.6 s in a run where it was chosen blindly, 5.0 s in another, and 6.1 s with a join task.
The guess is that the JVM which receives such a task has never compiled its code; that was not profiled.

## Failed runs

- Gateways were assigned by worker index, so all group writers shared one, which took 148 MB/s. Each machine got its own.
- SeaweedFS kept only 7 volumes writable on 18 servers, until they were grown by hand. Writes stalled for 5 to 9 s in both runs with history; one stall coincided with a full disk, and the others are unexplained.
- 120 small workers on 3 cores never finished deploying: 42 attempts, each ended by a silent worker. The longer timeouts of a start grow with the worker count, and do not cover a small cluster that is this starved. Not repeated after the changes for [dense workers](dense-workers.md).
- A volume server ran out of memory when 50 parts uploaded at once. `-concurrentUploadLimitMB` prevents that.
- One machine lost 3 to 4 of its 8 cores to steal, and alerts took 2 to 3 s for as long. Weir did not move its tasks.
- A broker's machine was lost, and the run with it. The joins filled with waiting readings, and the first checkpoint after a destroyed machine then took 19 s.
  The cause is unknown. A [silent bootstrap server](kafka.md#a-silent-bootstrap-server) did delay new sources and sinks, but on their own threads, for which no checkpoint waits.
- The start timeout that one earlier run of 1,000 workers had did not recur in two more.

## Cost model with regions

R is in million readings/s, and W counts workers. The terms are fitted to these runs, so they are no independent prediction. Delays have no model.

| term | 5 workers, R = 2 | 400 workers, R = 2 | the same with 1.26 TB and faults | 20 workers, R = 10 |
| --- | --- | --- | --- | --- |
| cores: 3.7 × R + 0.04 × W | 7.6; measured 7.5 to 7.8 | 23.4; measured 23.4 | 23.4; measured 35 | 38; measured 36 |
| store bytes per reading: 25 | 18 | 25 | 24 | 24 |
| MB/s into the workers: 100 × R | 179 | 215 | 242 | 960 |

## Cost model of release 0.1.0

For W workers on H hosts, T wide tasks, N narrow tasks, f checkpoints/s and R readings/s. The middle column checks each term against the run in `docs/operations/scaling.md`; the last extrapolates it.

| term | 2 million/s, 400 workers | 20 million/s, 4,000 workers, 28,000 tasks, 20 TB |
| --- | --- | --- |
| busiest join: (4.6% + 1 / N) × R, of about 700,000/s (fitted) | 31% busy, and a limit of 6.5 million/s; measured 22 to 32% | 310% |
| markers: 1 µs × (N + sink shards) × T (fitted) | 134 ms; measured 138 ms, but also 125 ms with 8 shards, so much of it is the data that leaves with a marker | at most 2.2 s |
| store writes: 77 × R + 5,000 × T × f bytes/s, in H × f PUTs/s (fitted) | 210 MB/s | 1.7 GB/s and 200 PUTs/s |
| close: 3 s + meters / (70,000 × sink shards) s (fitted) | 6.6 s with 32 shards, as measured; 17 s with 8, measured 13.5 s | 21 s with 64 shards |
| leader: 0.2 ms × W per second, whatever R | predicts 0.08 cores; measured 0.11, with the reports of 2,936 tasks | 0.8 to 1.1 cores, on two threads |
| deployment: 220 × W bytes for each worker | 9 s | 3.5 GB in all, through the relays |
| loading a history: 20 MB/s for each part, and 0.3 ms for each file to merge and link | 4.3 minutes for 212 GB in 50 parts and 140,000 files | an hour in 288 parts, and 40 minutes for 8 million files, whose names would exceed the leader's heap |

**The first bottleneck at that size is the keyed join.** The largest feeder alone has 920,000 readings/s, more than one task can join, whatever N is. The broadcast join removes that limit,
but its sources then become the narrow side, and 16 of them cannot read 20 million/s. More of them multiply the markers, which already take up to 2 s. So the all-to-all edge into 28,000 tasks must go:
fewer and larger tasks, or one marker per pair of hosts. The sink shards at a close come next.

State size enters the running job only through the slot that a close reads. That was measured up to 212 GB. At 1.26 TB it proved wrong for the file count: see [the deployment](deployment.md#the-full-history).
