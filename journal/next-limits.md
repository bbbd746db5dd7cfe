# The next limits

**Questions.**

1. Why does `benchmarks/scale` delay an alert by over 3 s? Its 1,000 workers need 32 cores and 64 GiB that nothing else uses, so one such machine answers this.
2. Does the grid job stay exact at the full size with a slow machine, a lagging partition, a kill during a close, and a rescale under overload? And when a slow worker backpressures the sources, and another is then killed?
   One machine carries neither 400 workers nor 2 million readings/s on three Kafka replicas.

## 1,000 workers

Single runs of `benchmarks/scale` on a virtual machine with 32 AMD EPYC cores and 64 GiB, without steal time. A sampler read the scheduler's statistics each second. All were exact. One more, of 8388b42b, was ended by mistake.

| build | largest warm delay, s | after the kill, s | largest in the warm-up's last 15 s | checkpoints of `main` in the first 30 s |
| --- | --- | --- | --- | --- |
| 8388b42b | 1.5 | 3.4 | 3.5 | |
| 8388b42b | **3.5** | 2.9 | 3.8 | |
| 8388b42b, with a trace of the checkpoints | 1.9 | 3.3 | 5.3 | 24 |
| [no checkpoints for a throttle's backlog](bugs/throttle-backlog-starts-checkpoints.md), with that trace | 2.7 | 3.6 | 2.4 | 11 |
| and [the normal priority for the alert region](bugs/declared-region-has-low-priority.md) | 1.6 | 1.8 | 1.6 | |
| and a nice value of 19 instead of 10 for all other workers | 0.38, 0.34 | 0.45, 0.40 | 0.4 in the first | |
| and [the replicas' probes in their own directory](bugs/starved-worker-blocks-leader-probe.md) | 0.31, 0.34, 0.35 | 0.50, 0.45, 0.43 | | |

The miss was the cold start's backlog, which lasted 35 s in that run. The first change alone left peaks at the closes, where 994 processes fire at once. With the second, `main` was never throttled, but an alert still took over 1 s in each of its checkpoints.
The wrong guess was that this is the machine's limit. A thousand processes with a nice value of 10 leave one with 0 only 0.24 of 26 cores, and an alert worker needs 0.35. With 19, they leave it 1.7.

With the first four builds, the peak after the kill was not the failover, which took 0.9 to 1.4 s. It came 12 to 17 s later, when `main` gave up a worker to the alert region and restarted on the other 993.

In at least four of the first seven runs, the leadership passed to another replica during the deployment, since the leader did not reach the store or a root for 3 s. In the second, `cluster status` then found no leader, which fails the benchmark too.
Three runs of 452f5a33, before the last two changes, **all failed** on another such machine. In two, whose host withheld about a core, the submission found no leader for 15 s. In the third, `cluster status` found none, and the delays were 1.6 and 2.6 s.
Three runs of ed6f12b4, with all changes, passed on a machine of that kind, in turns with other benchmarks: deployments of 39, 30 and 31 s, warm delays of 0.73, 0.40 and 0.34 s, and 1.0, 0.73 and 0.70 s after the kill. The host withheld over a core from the first.

## One machine without debug logs

At the debug level, the changes to closes had used 5.55 cores against 4.98 of release 0.4.0, with slower alerts. These are alternating runs of `WEIR_LOG_LEVEL=info benchmarks/grid delay --duration 110` on 32 cores. All were exact.

| run | build | seconds for which the cores waited for the host | cores | alert p50, p99, ms | window p99, s |
| --- | --- | --- | --- | --- | --- |
| 1 | c5f77139 | 1,200 | 6.64 | 80, 324 | 5.4 |
| 2 | ed6f12b4 | 822 | 5.49 | 32, 143 | 3.3 |
| 3 | c5f77139 | 130 | 5.36 | 32, 96 | 2.9 |
| 4 | ed6f12b4 | 1 | 4.55 | 28, 53 | 1.5 |
| 5 | c5f77139 | 1 | 4.51 | 28, 55 | 1.8 |
| 6 | ed6f12b4 | 3 | 4.71 | 28, 57 | 1.5 |

The waits of ed6f12b4 include a run of `benchmarks/scale`. Only the last three runs are comparable. They show equal alerts and 1 to 4% more cores, so the new debug logs probably caused most of the earlier difference. The two levels were not timed side by side.

## 50 small jobs

`benchmarks/scenario many-jobs`, with exact output in each run. The limit is an alert p99 of 250 ms.

| build | cores | cores that the host withheld | alert p99, ms | the input's largest acknowledgment delay, ms | cores of the coordinators |
| --- | --- | --- | --- | --- | --- |
| 8388b42b | 32 | 0.0 | 38 | 20 | 1.15 |
| 8388b42b | 16 | 0.0 | 127 | 35 | 0.86 |
| 452f5a33, three consecutive runs | 32 | 5.6 | **2,265** | 147 | 1.22 |
| | 32 | 6.9 | **2,419** | 108 | 1.25 |
| | 32 | 0.5 | 58 | 29 | 1.05 |

Every miss, like the earlier one of 8.3 s at 6da3b458, had over 5 cores of steal time, and half of the cores without any do not reproduce it. The input is acknowledged far sooner, so something multiplies the host's pauses.
The guess is [Kafka's queue of markers](marker-queue.md), which 51 jobs share. That was not measured, and **no fix was tried**.

## Faults at the full size

400 workers on 25 virtual machines, 9 brokers, 2 million readings/s, 2 TB of history and windows of 60 s. The hosts withheld no cores. A quarter of the keys were verified, and **each run was exact**.
The first two builds had the first two changes above, and the third was b092f158. The cluster used about 290 core-hours.

| run | faults, by second of the load | result |
| --- | --- | --- |
| 1, 390 s | One partition is silent from 30 to 330. A machine runs a tenth of the time at 150, and a window worker is killed at 340. Unplanned, one of the store's 108 servers was down until 356. | Alerts of the other partitions: p50 54 ms, p99 161, at most 675. One task could not read its history, so `main` restarted every 33 s with all sources backpressured. It then [read its frames one by one](bugs/restored-frames-read-one-by-one.md) for 48 s, and 626 million readings in 40 s. |
| 2, 440 s | A slow machine at 63. Window workers are killed at 70, 126, 178 (in a close) and 188. | Alerts at most 657 ms. `main` had caught up 5 to 15 s after each. |
| | All workers of each machine get half of one core from 215 to 305. A rescale to 2,000 tasks is requested at 255. | [Six restarts and no commit.](bugs/starved-cluster-restarts.md) Alerts took up to 79 s. The rescale ended after 100 s. Its workers read 2.6 GB in 24 s at the median and 33 s at most. All had caught up 82 s after the overload. |
| | The leader is killed at 366. Two workers run 1% of the time from 414, during a close, and another is killed at 422. | Alerts at most 946 and 302 ms. The sources were backpressured only after the kill. |
| 3, 130 s, `join=keyed` | The busiest join worker runs 2% of the time from 45 to 80, in pauses of 100 ms. Another worker is killed at 57. | The sources were backpressured 100% of the time before and after the kill. Checkpoints committed throughout, and alerts took at most 552 ms. The slow worker [kept its tasks](bugs/briefly-paused-worker-keeps-tasks.md). |

With the default plan, a slow worker alone does not backpressure the sources: they combine readings, and one close fits into the credit. It took the keyed join, or a task that had stopped for 8 s after a close.
In run 1, the status called that task [busy](bugs/store-wait-shown-as-busy.md).
