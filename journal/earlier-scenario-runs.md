# Earlier runs on one machine

These are the runs of builds before 0e01fcb5, and the live runs of 3078b65d. [Failure benchmarks](../docs/benchmarks/failures.md) and [Performance](../docs/benchmarks/performance.md#one-machine) have the methods and the current figures.
A fault run below had no checkpoint log unless its row says so.

## Faults and operations

These runs had a virtual machine with 32 AMD EPYC cores and nothing else running. **The output of every run was exact.** Each is listed, with its commit: A is 04f16156, B is c05d9ab3 and C is 7e0a5ed4.
Most scenarios have one run, which shows a large miss but no small gain. *Steal* is the cores that the host withheld, on average. Bold figures miss their targets.

### A zone fails in a storm

The targets are a largest alert delay of 10 s, and of 2 s above the largest acknowledgment delay of the input. The rate is 500,000 readings/s, and times are in ms.

| scenario | commit | alert delay | acknowledgment delay | difference | window delay | steal |
| --- | --- | --- | --- | --- | --- | --- |
| `zone-silent` | A | 5,202 | 3,770 | 1,432 | | 0.19 |
| `zone-silent` | B | 9,492 | 4,408 | **5,084** | 1,394 | 0.26 |
| `zone-silent` | B | 5,485 | 4,454 | 1,031 | 1,176 | 0.47 |
| `zone-silent` | B | 6,809 | 4,630 | **2,179** | 1,245 | 0.52 |
| `zone-silent`, with standbys and a checkpoint log | 857bbddd | 5,825 | 5,391 | 434 | 1,402 | 0.09 |
| `zone-killed` | A | 6,514 | 4,396 | **2,118** | 1,537 | 0.90 |
| `zone-killed` | B | 5,819 | 4,219 | 1,600 | 1,927 | 0.04 |

The runs of commit A had a `reconnect.backoff.max.ms` of 100 in the measuring clients. With it, a consumer of the windows stayed with the silent broker, so the first run has no window delay.

### Other faults and operations

| scenario | readings/s | commit | figure | target | steal |
| --- | --- | --- | --- | --- | --- |
| `worker-killed` | 500,000 | A | largest alert delay **596 ms** | 400 ms | 0.12 |
| `worker-silent` | 500,000 | B | **3,687 ms** | 1,000 ms | 0.13 |
| `worker-slow` | 500,000 | B | 780 ms | 1,000 ms | 0.02 |
| `leader-killed` | 500,000 | C | 372 ms | 500 ms | 0.01 |
| `leader-silent` | 500,000 | B | **2,783 ms** | 1,500 ms | 0.03 |
| `leader-slow` | 500,000 | A | 528 ms | 1,500 ms | 0.01 |
| `worker-killed`, on 10 cores | 500,000 | 832bb745 | **876 ms**, with the standby's tasks running after 236 ms. The input's acknowledgment took up to 812 ms, and alerts 613 ms before the fault. | 400 ms | 0.05 |
| `worker-slow`, on 10 cores | 500,000 | 832bb745 | **1,124 ms**; the acknowledgment took up to 368 ms | 1,000 ms | 0.05 |
| `leader-killed`, on 10 cores | 500,000 | 832bb745 | **538 ms**; the acknowledgment took up to 520 ms | 500 ms | 0.05 |
| `feeder-stalled` | 2,000,000 | 832bb745 | 7,246 ms and no rollback; the alerts were current 3 s after the stall | 9,000 ms | 0.08 |
| `job-upgrade` | 500,000 | B | **1,635 ms**; windows no later than usual | 1,000 ms; 3 s later | 0.03 |
| `rolling-upgrade` | 500,000 | 491d5918, before a rebase | 885 ms, at a coordinator's restart; 513 ms at the move to the new workers, and 519 ms at the kill. The largest window delay was 1,512 ms. | 1,000 ms | 0.15 |
| `half-capacity` | 2,000,000 | C | alert p99 **3,324 ms**, no later rollback, and the lag falls after 18 s. The windows read 40% of the input. | 1,000 ms; 1; 30 s | 0.19 |
| `half-capacity` | 2,000,000 | 601ff79b | alert p99 **11,756 ms**, no later rollback, and the lag falls after 14 s. The windows read 23% of the input, on 2 cores. From 36 s after the loss on, the largest alert delay was 950 ms; [the recovery of `main` is not throttled](overload.md#misses). | 1,000 ms; 1; 30 s | 0.04 |
| `half-capacity`, with a wider limit | 1,000,000 | B | invalid, since the windows read 99% of the input. The largest alert delay was 2,512 ms. | | |
| `many-jobs` | 20,000 | B | alert p99 **4,309 ms**, and **1.56** cores for the coordinators. The workers used 13.0 of the 16 cores. | 250 ms; 1.5 | 0.17 |
| `many-jobs`, with a checkpoint log and [two patches that were not kept](commit-path.md#many-jobs) | 20,000 | after bd08af6c | alert p99 **3,643 ms**, and 0.95 cores for the coordinators. The workers used 13.6 cores. | 250 ms; 1.5 | 0.96 |
| `many-jobs` | 20,000 | 601ff79b | alert p99 **5,820 ms** and p50 217 ms, and 1.19 cores for the coordinators. The workers used 13.3 cores. [The last 22 s](marker-queue.md#measurements) caused the p99. | 250 ms; 1.5 | 0.58 |
| `store-silent` for 110 s with the storm's load, on half of the machine, with the same patches | 100,000 | after bd08af6c | largest alert delay 57 ms; the windows caught up | 1,000 ms | |
| `store-silent` for 10 minutes with the storm's load, on 4 cores of a busy machine | 10,000 | 949d4e5c | largest alert delay 438 ms, no rollback; the windows caught up in 23 s | 1,000 ms | 0.23 |

The three runs *on 10 cores* ran side by side on disjoint cores and ports, each with 5 cores for the engine. Their input was itself late, so they cannot resolve their targets.

### Standbys and planned moves

Each column is one run of `benchmarks/grid delay --rate 500000 --store s3 --phase-wait 0` with several faults, so neither is a standard scenario. Both were exact. The figures are the largest alert delays, in ms.

| fault | target | 857bbddd: 32 cores, a checkpoint log | shortly after cbb0a68f: 16 cores, no log, no dry runs |
| --- | --- | --- | --- |
| the alert worker is killed | 400 | **448** | **810** |
| the alert worker is silent | 1,000 | 837 | **1,613** |
| the leader is silent | 1,500 | 1,448 | 1,499, with a pause of 2 s |
| an upgrade | 1,000 | 901 | **2,416** |
| a rescale to 24 tasks | 1,000 | 430 | **2,430** for both, which overlapped |
| the alert worker restarts after SIGTERM | 1,000 | 313 | |
| the alert worker is drained | 1,000 | 302 | **1,056** |
| a worker is added | 1,000 | 161; the windows took 3,248, and about 1,000 before | |

The first column had `--duration 165 --faults 'kill:alerts:3@40 silence:alerts:3@76 silence:leader:4@94 upgrade@101 rescale:24@115 drain:alerts@128 restart:alerts@145 workers:5@148'`.
The second had closer faults, and shared the machine with a zone's silence of 15 s on the other 16 cores: 7,200 ms, and 5,577 for the acknowledgments. No run had a preloaded history.

One run of 832bb745 had 2 million readings/s and 2.2 GB of state at its end: `benchmarks/grid delay --store s3 --phase-wait 0 --duration 125 --faults 'drain:main@40+close rescale:24@80 upgrade@105'`.
It was exact, and the close before the operations took 3,097 ms. The targets are 1 s for alerts, and 3 s more than that close for windows.

| operation | alert delay, ms | the next close, ms | until all tasks ran, ms | most read by a worker after the switch, MB |
| --- | --- | --- | --- | --- |
| a worker of `main` is drained at a close | 162 | 2,485 | 416 | 0 |
| a rescale to 24 tasks | 729 | 5,495 | 1,452 | 165 |
| an upgrade | **1,538** | 4,349 | 168 | 0 |

On four cores of a busy machine, with exact output:

| run | result |
| --- | --- |
| 3,000 readings/s: three pauses of the alert worker and one of the leader for 300 ms, then 80 s with a spinning process on each core | no rollback |
| 20,000 readings/s for 75 s, once with and once without `weir.standby` | the standby's worker used 23.2 and 19.4 CPU-seconds, and the engine 1.06 and 1.19 cores |
| 30,000 readings/s of 900,000 meters in one region, with 139 MB of state at the end | After the switch, a worker read at most 349 kB in a drain and 418 kB in a rescale, and 10 MB after a kill. The alert delays were **1,241**, 675 and 411 ms. |

### Overload

None of these runs is standard. Each started without a random wait, and its output was exact unless it has no figure or its row says otherwise. D is 513c5b71, and E is 469ca9c7 or a build shortly before it.
*10 cores* means three scenarios side by side on the idle machine, each with 5 cores for the engine. *4 cores* means 2 for the engine, on a machine whose load average was 35 to 180.

| scenario | machine | readings/s | commit | figure | target |
| --- | --- | --- | --- | --- | --- |
| `worker-slow` | 10 cores | 500,000 | D | largest alert delay **1,522 ms**; the verdict came after 1.5 s | 1,000 ms |
| `worker-slow` | 4 cores | 50,000 | E | **1,587 ms**, and 599 ms before the fault; the verdict came after 1.6 s | 1,000 ms |
| `leader-slow` | 10 cores | 500,000 | D | 480 ms; the handover came after 2.5 s | 1,500 ms |
| `leader-slow` | 4 cores | 50,000 | E | 1,196 ms, and 1,059 ms before the fault | 1,500 ms |
| `partition-backlog --seconds 60` | 4 cores | 50,000 | E | 526 ms, and no rollback | 1,000 ms |
| `partition-backlog --seconds 40` | 10 cores | 500,000 | D | no figure: a time limit of 200 s ended the run after its load | |
| `half-capacity` | 32 cores | 2,000,000 | D | no figure: a time limit of 330 s ended the run after its load. The log shows the throttle of `main`, one failed attempt at the loss, and no move for load. | |
| `half-capacity --seconds 50` | 4 cores, beside a build | 300,000 | E | invalid: the input itself was up to 11.3 s late, and the alert p99 was 11.8 s. No later rollback; the lag fell after 37 s. | |
| `half-capacity --seconds 50` | 4 cores | 300,000 | E | alert p99 **10,617 ms**, and the lag **did not fall**. During the loss, the alerts took 0.2 to 2.3 s, the windows read 19% of the input, and nothing rolled back. The peak came from a later growth of the alert region, which now needs a lag. | 1,000 ms; 30 s |
| `half-capacity --seconds 50` | 4 cores | 300,000 | shortly before 601ff79b | invalid: the input itself was up to 15.4 s late, and the alert p99 was 13.1 s | |
| `backlog --seconds 240 --engine-cores 2` | 4 cores | 10,000 | E | caught up after 56 s; the live load needed 1.25 cores | 60 s |
| `benchmarks/grid delay --store s3 --backlog 3600 --warmup 3600 --duration 4200 --engine-cores 2` | 4 cores | 10,000 | 601ff79b | **not verified**: the verifier was ended at 22 GB of memory. By the job's status, the hour's lag was gone after 33 s for the alerts and 81 s for the windows, without a rollback. The live load then needed 0.76 cores. | 15 minutes |
| the same with `--duration 3720` | 4 cores | 4,000 | d43ebd4b | caught up after 108 s, with 0 rollbacks | 15 minutes |
| `busy-cores` | 4 cores, shared with other runs and builds | 5,000 | 601ff79b | **3 rollbacks**, all from one event in the third minute: while another cluster recovered on the same cores, the alert worker was starved and left, and `main` moved twice for that. Alerts then took up to 6.6 s. None in the remaining 27 minutes. | no rollback |
| `backlog --seconds 240`, twice | 4 cores | 20,000 | E | no figure: it needed 8 cores, and on 2 the writer was 20 s late | |

### Speed

| scenario | commit | figure | target | steal |
| --- | --- | --- | --- | --- |
| `storm`, live at 2 million readings/s | A | alert p99 **240 ms**, on 9.2 cores | 114 ms | 4.70 |
| `storm --engine jet` | A | alert p99 863 ms, on 11.8 cores | | 0.31 |
| `replay-8m`, warm | B | 542,000 readings per CPU-second, **1.32** times Flink's 411,000 | 3 times | |
| `replay-8m`, cold | B | 365,000, **1.11** times Flink's 328,000 | 2 times | |
| `replay-1m`, warm | C | 1,019,000, **1.14** times Flink's 897,000 | 2 times | |
| `replay-1m`, cold | C | 513,000, **0.93** times Flink's 550,000 | 1.3 times | |

Weir's storm ran while the host withheld 4.7 cores, so it is no fair comparison with the target.

**Not measured:** `live`, `store-silent`, `partition-backlog` and `backlog` at their standard rate and length, `workers-added`, `workers-drained`, `workers-restarted`, `rescale`, `no-fault`, `busy-cores` and `short-pauses`. [Performance](../docs/benchmarks/performance.md#one-machine) has later runs of the live load, the storm and the replay of 8 million meters.

## Live delay

| run | commit | alert p50 | p99 | p99.9 | window p50 | p99 | engine's cores | of these: coordinators, alert worker, other workers | steal time, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Weir 1 | 0cce3dba | 65 | **584** | 856 | 2,734 | **7,303** | **6.6** | 0.4, 2.1, 4.2 | 1,141 |
| Weir 2 | 0cce3dba | 35 | **130** | 192 | 1,818 | **3,535** | **6.2** | 0.4, 2.0, 3.7 | 353 |
| Weir 3 | 0cce3dba | 31 | **68** | 100 | 1,293 | **2,224** | **5.8** | 0.4, 2.0, 3.4 | 11 |
| Weir without speculation 1 | 7469142a | 29 | 60 | 86 | 1,152 | **2,088** | **5.0** | 0.3, 1.9, 2.8 | 5 |
| Weir without speculation 2 | 7469142a | 29 | **64** | 93 | 1,463 | **2,808** | **5.1** | 0.3, 1.8, 2.9 | 6 |
| Weir without speculation 3 | 7469142a | 28 | **65** | 88 | 1,351 | **2,748** | **5.1** | 0.3, 1.8, 2.9 | 2 |
| target | | | 60 | | | 1,500 | 3.5 | | |
| Jet 1 | 8f88e5bb | 131 | 1,265 | 1,670 | 4,129 | 6,984 | 11.5 | | 695 |
| Jet 2 | 8f88e5bb | 59 | 410 | 544 | 2,548 | 3,949 | 10.2 | | 27 |
| Jet 1 | 7469142a | 66 | 498 | 648 | 3,434 | 5,046 | 11.0 | | 37 |
| Jet 2 | 7469142a | 66 | 460 | 619 | 2,578 | 3,807 | 11.2 | | 55 |
| Jet 3 | 7469142a | 58 | 381 | 519 | 2,339 | 3,502 | 10.4 | | 8 |
| storm 1 | 8f88e5bb | 50 | **272** | 345 | 2,333 | 3,918 | 6.8 | 0.4, 2.4, 4.0 | 600 |
| storm 2 | 8f88e5bb | 44 | **559** | 708 | 1,871 | 4,456 | 7.0 | 0.4, 2.5, 4.1 | 736 |
| storm 3 | 8f88e5bb | 38 | 109 | 154 | 1,346 | 2,413 | 5.6 | 0.4, 2.1, 3.1 | 28 |
| storm | 0cce3dba | 38 | 104 | 147 | 1,329 | 2,195 | 6.1 | 0.4, 2.3, 3.4 | 16 |
| storm without speculation 1 | 7469142a | 36 | 88 | 113 | 1,281 | 2,349 | 5.7 | 0.4, 2.3, 3.1 | 5 |
| storm without speculation 2 | 7469142a | 34 | 78 | 102 | 1,217 | 2,714 | 5.4 | 0.3, 2.1, 2.9 | 3 |
| storm without speculation 3 | 7469142a | 34 | 77 | 110 | 1,436 | 2,619 | 5.4 | 0.3, 2.1, 3.0 | 1 |
| target in a storm | | | 114 | | | | | | |

**With the defaults of 0cce3dba, every steady run misses the targets for alert delay, window delay and cores.** The storm meets its target in the two runs with little steal time, and misses it in the other two.
Five runs had over 300 s of steal time, which is 3 to 10 cores, so only one steady run shows the defaults of 0cce3dba on a quiet host. The runs at 7469142a predate [speculation](../docs/guide/api.md#shortening-a-large-close).

At 7469142a, Jet, Weir and Weir's storm alternated. At 8f88e5bb, the storm and Jet alternated, and Jet's third run was omitted for lack of time.
At 0cce3dba, Weir alternated with unverified runs without speculation, which are in [the journal](speculative-firing.md#with-and-without-speculation). The cores include the standby. No run was without one.

### At 3078b65d

Each of these runs preceded the run of Jet with the same number in [Performance](../docs/benchmarks/performance.md#alert-and-window-delay), on the same machine. All output was exact.

| run | alert p50 | p99 | p99.9 | window p50 | p99 | engine's cores | steal time, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Weir 1 | 29 | **87** | 133 | 1,367 | **2,310** | **5.4** | 13 |
| Weir 2 | 28 | 53 | 74 | 1,089 | **1,714** | **4.6** | 2 |
| Weir 3 | 28 | 52 | 77 | 1,066 | **1,675** | **4.6** | 2 |
| target | | 60 | | | 1,500 | 3.5 | |

## Replay

Thousands of readings per CPU-second, with alternating engines.

| meters | commit | replay | Weir | Flink | ratio of the medians | target |
| --- | --- | --- | --- | --- | --- | --- |
| 8 million | 7469142a | cold | 357, 396, 426 | 274, 314, 352 | **1.26** | 2 |
| 8 million | 7469142a | warm | 511, 511, 545 | 381, 355, 418 | **1.34** | 3 |

At f131f0e8, three runs of Flink alternated with Weir's and were exact, but a wrong output filter discarded their figures. One was repeated.
