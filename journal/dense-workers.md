# Dense workers

1,000 workers on 26 cores have 26 ms of CPU time per second each. They used 25 cores, warm alerts took 4.8 to 11 s, and a kill 12 to 17 s.

## Where the time went

The profile is flat: a quarter is interpreted code, a sixth the C1 compiler and a fifth the kernel. Thread statistics explained more. A wake-up cost 0.2 to 0.4 ms,
presumably because dozens of other JVMs had used the core's caches since the last one, and a worker without a job used about 10 ms per second. So the changes remove wake-ups.

| cause | change |
| --- | --- |
| two messages per channel and checkpoint, each of which could wake a relay and two threads of its receiver | one bundle per link; the relay waits for all markers of an edge to a worker |
| trigger, write answer and commit notice to every worker | buffered until the next bundle, for leaves with only keyed tasks |
| a write group's members confirmed after the answer to their part | they confirm at once, since the root also waits for the writer |
| pings four times a second, an overrun timer after every action, a Kafka fetch every 4 ms | longer periods from 8 workers per core |
| every worker probed the store each second of a stall: 7% of the samples | at most 200 probes per second |
| a full collection in each worker at 15% of the code cache: 3% of the samples of a warm half minute | threshold at 60% |

## Probes

Single runs of `benchmarks/scale` on 5 cores of a busy machine, with 50 readings/s per worker, 8 narrow tasks, and the coordinator's per-worker timeouts scaled to those of 1,000 workers. All were exact.

| 120 workers | deployment | alert p50 | largest warm delay | attempts (2 expected) |
| --- | --- | --- | --- | --- |
| before | 36 s | 4.36 s | 12.7 s | 6 |
| all changes above | 19 s | 0.61 s | 1.3 s | 2 |
| but a fetch every 4 ms | 17 s | 1.01 s | 2.2 s | 2 |
| but a network tick of 250 ms | 21 s | 0.78 s | 3.6 s | 4 |
| but an overrun limit of 20 ms | 18 s | 0.87 s | 2.7 s | 2 |
| default compile thresholds (not kept: 3 MiB more per worker) | 15 s | 0.55 s | 1.6 s | 2 |

In the first row, only the start timeout was scaled; the others also scale the pacing's limit per channel. The bundles, the probe limit and the collection threshold were not timed alone.
At full size on an idle machine, the largest warm delay fell to 1.7 to 2.4 s.

## Replaced attempts

The guess was that the longer timeouts of a start were too short. They never applied: checkpoint id 0 means none, but decodes to attempt 1, so a job's first attempt counted as committed.
With that fixed, two of three runs at 190 workers still lost a worker as "cut off" at the end of the deployment; the one examined did so right after the first commit. A recent commit now overrules such reports.

## Recovery

The changes above made a kill worse at full size: 27 to 30 s, because a tenth to a half of the workers needed over 15 s to start their tasks.
Local logs showed surviving tasks that loaded from the store. A task had 500 ms to stop, but its stop waited for the only event-loop thread, which was creating the next attempt,
and the longer overrun limit no longer added a thread. Such a worker's share of the read limit is 10 requests/s, for a delta per checkpoint. The timeout is now 25 overrun limits.

| 190 workers, proportional read limit | workers that read the store after the kill | kill delay | largest warm delay |
| --- | --- | --- | --- |
| 500 ms | 8, and 144 and 29 in two earlier attempts | 13.1 s | 7.9 s |
| 12.5 s | 2, 2 | 5.8, 5.1 s | 4.3, 6.8 s |

This setup is harsher than the full size, since 96 of its workers run a Kafka client. At full size, a kill then cost 4.8 to 7.0 s. Those runs were on another machine, where the workers used 23 cores instead of 20 and warm alerts took up to 2.3 to 3.3 s. Each worker also spends about 50 ms on decoding and scanning
a deployment of 183 kB, or 2 s for the machine. A deployment that lists only its differences would remove that.

## Not kept

- No customization of method handles (`CUSTOMIZE_THRESHOLD=-1`): no gain in one run.
- Ahead-of-time class linking was not built. It needs a training run, and linkage is a tenth of the deployment but 1% afterwards.

## Runs of `benchmarks/scale` up to release 0.4.0

In three runs of release 0.1.0 on an idle machine with 32 cores, at 50,000 readings/s, the output was exact and the workers used 23 of their 26 cores:

| figure | target | runs |
| --- | --- | --- |
| workers with tasks at the start | 1,000 | 1,000 in each |
| deployment | 60 s | 23, 25, 26 s |
| largest alert delay from 30 s to 60 s of load | 3 s | **3.2, 3.3**, 2.3 s |
| killed worker | 10 s | 7.0, 6.6, 4.8 s |

In most seconds, the largest delay is about 1 s. Each run had one peak of a few seconds in that range, probably its window close.
One run of commit b7cc5efd was exact and met all targets: 29 s for the deployment, an alert delay of at most 1.9 s, and 4.5 s for the killed worker. Its workers took 49.5 GiB.
One run of commit 601ff79b was exact and **failed**: 32 s for the deployment, an alert delay of up to **3.3 s**, and 1.4 s for the killed worker. Only the kill caused rollbacks. Its workers used 20.7 cores and 52.7 GiB.
One run of commit 1f156698, in which the host withheld 4.9 cores, was exact and **failed**: 36 s for the deployment, an alert delay of up to **5.2 s**, and 3.4 s for the killed worker.
One run of commit 6da3b458, in which it withheld 1.4 cores, was exact and **failed**: 33 s, **3.6 s** and 6.5 s. [The journal](overload.md#misses) has what is known of the cause.
[The next limits](next-limits.md#1000-workers) has the cause of these misses.
