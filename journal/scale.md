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
The keyed join still reaches only 30% of linear with machines that are 60% busy, so the limit is not shown to lie outside Weir. The broadcast join shuffles only combined windows, and scales.

## Failed runs

- Gateways were assigned by worker index, so all group writers shared one, which took 148 MB/s. Each machine got its own.
- SeaweedFS kept only 7 volumes writable on 18 servers, until they were grown by hand. Writes stalled for 5 to 9 s in both runs with history; one stall coincided with a full disk, and the others are unexplained.
- 120 small workers on 3 cores never finished deploying: 42 attempts, each ended by a silent worker. The longer timeouts of a start grow with the worker count, and do not cover a small cluster that is this starved. Not repeated after the changes for [dense workers](dense-workers.md).
- The start timeout that one earlier run of 1,000 workers had did not recur in two more.

## Cost model

For W workers on H hosts, T wide tasks, N narrow tasks, f checkpoints/s and R readings/s. The middle column checks each term against the run in `docs/scaling.md`; the last extrapolates it.

| term | 2 million/s, 400 workers | 20 million/s, 4,000 workers, 28,000 tasks, 20 TB |
| --- | --- | --- |
| busiest join: (4.6% + 1 / N) × R, of about 500,000/s | predicts 44% busy, and a limit of 4.6 million/s; measured 40 to 64%, and catch-up at 4.4 to 6.5 million/s | 440% |
| markers: 1.5 µs × (N + 8) × T (fitted) | 100 ms | 1 s |
| store writes: 77 × R + 5,000 × T × f bytes/s, in H × f PUTs/s (fitted) | 210 MB/s | 1.7 GB/s and 200 PUTs/s |
| close: meters / 500,000 s with 8 sink shards | predicts 16 s; measured 19 s | 160 s of each 300 s |
| leader: 0.2 ms × W per second, whatever R | predicts 0.08 cores; measured 0.16, with the reports of 2,912 tasks | 0.8 to 1.6 cores, on two threads |
| deployment: 220 × W bytes for each worker | 9 s | 3.5 GB in all, through the relays |
| loading a history: 25 MB/s to build, 120 MB/s to copy | 27 minutes for 34 GB | 11 days |

**The first bottleneck at that size is the keyed join.** The largest feeder alone has 920,000 readings/s, more than one task can join, whatever N is. The broadcast join removes that limit,
but its sources then become the narrow side, and 16 of them cannot read 20 million/s. More of them multiply the markers, which already take 1 s. So the all-to-all edge into 28,000 tasks must go:
fewer and larger tasks, or one marker per pair of hosts. The sink shards at a close come next.

State size enters the running job only through the slot that a close reads. That is measured up to 34 GB, and assumed beyond. Existing data of 20 TB could not be loaded in useful time: the build and the copy each run on one machine.
