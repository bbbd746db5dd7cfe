# The next limits

**Questions.**

1. Why does `benchmarks/scale` delay an alert by over 3 s? Its 1,000 workers need 32 cores and 64 GiB that nothing else uses, so one such machine answers this.
2. Does the grid job stay exact at the full size with a slow machine, a lagging partition, a kill during a close, and a rescale under overload? And when a slow worker backpressures the sources, and another is then killed?
   One machine carries neither 400 workers nor 2 million readings/s on three Kafka replicas.

## 1,000 workers

Single runs of `benchmarks/scale` on a virtual machine with 32 AMD EPYC cores and 64 GiB, without steal time. A sampler read the scheduler's statistics each second. All were exact.

| build | largest warm delay, s | after the kill, s | largest in the warm-up's last 15 s | checkpoints of `main` in the first 30 s |
| --- | --- | --- | --- | --- |
| 8388b42b | 1.5 | 3.4 | 3.5 | |
| 8388b42b | **3.5** | 2.9 | 3.8 | |
| 8388b42b, with a trace of the checkpoints | 1.9 | 3.3 | 5.3 | 24 |
| [no checkpoints for a throttle's backlog](bugs/throttle-backlog-starts-checkpoints.md), with that trace | 2.7 | 3.6 | 2.4 | 11 |
| and [the normal priority for the alert region](bugs/declared-region-has-low-priority.md) | 1.6 | 1.8 | 1.6 | |

The miss was the cold start's backlog, which lasted 35 s in that run. The first change alone left peaks at the closes, where 994 processes fire at once. With the second, `main` was never throttled.
What remains is that saturation: a checkpoint or a close of `main` occupies all cores for 1 to 3 s, and an alert then takes about 1 s instead of 0.25.

The peak after the kill is not the failover, which took 0.9 to 1.4 s with the first four builds. It comes 12 to 17 s later, when `main` gives up a worker to the alert region and restarts on the other 993.

In three of the five runs, the leadership passed to another replica during the deployment, when the leader did not reach the store or a root for 3 s. The job was not affected.
Once, `cluster status` then found no leader within its timeout, and showed 0 tasks for every worker. That fails the benchmark too, and is not fixed.

## 50 small jobs

`benchmarks/scenario many-jobs` ran twice on that machine at 8388b42b, and was exact. Its alert p99 was 38 ms on all 32 cores, and 127 ms on 16. The coordinators used 1.15 and 0.86 cores.
The run with 8.3 s had lost 8.1 cores to its host. Half of the cores do not reproduce that, so the guess is that steal time stops single threads for long, which a smaller machine does not.
