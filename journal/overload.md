# Overload

**Problem.** Weir stayed exact under overload, but the alerts paid for it. In single runs on saturated cores, a hot partition delayed the alerts of all others by 26 to 29 s.
After half of the workers were lost, alerts were 174 s late, more than the windows. A shortage of processors on all workers caused 22 rollbacks in 160 s, and a tenfold burst cost 59 s, since each doubling of the alert region waited 20 s.
Three rules moved tasks, for slow, starved and busy workers. None asked whether the target was any better.

docs/benchmarks/failures.md has the scenario runs.

## A hot partition

[Alignment](input-alignment.md) paused every task of all connected sources. But a temporal join's records wait only for its versions, so the graph now names the sources that each source awaits.

| option for the versions | verdict |
| --- | --- |
| pause them for the slowest partition of the records, as before | The live partitions then wait for versions, so nothing is gained. |
| never pause them | Not built. A day of feeder events would again be stored before a replay needs it. |
| pause them for the fastest partition of the records | Chosen. The join keeps the versions between the slowest and the fastest, in segments. |

Two more things tied the partitions together. A backlog raised the checkpoint interval to 700 ms for all of them, and now does not while a live partition waits for no other. And a task fetched its oldest partition first.

Eight tasks with two partitions each needed 100 µs per reading, and one partition got 750,000 readings in 10 s. The largest alert delays, in single runs:

| build | other tasks | the hot task's other partition |
| --- | --- | --- |
| before | 26 to 29 s | starved |
| live partitions first in a fetch, and a backlog's fetch limited to 50 ms of work | 0.74 s | 22 s |
| every partition's share limited, and doubled with each request that found room | 1.1 s | 11 s |
| the share doubled at most every 50 ms (chosen) | 0.44 s | 5 s |

My first limit applied only to a partition with a backlog. But a burst that fits into a fetch is no backlog yet, and it had filled the queue before the limit began.
The second grew without bound, since a larger share itself made room in the queue. I did not find the cause of the last 5 s. A fetch returns at least one whole batch, and the writer's batches may have 768 KiB.

## The main region yields

| option | verdict |
| --- | --- |
| a lower scheduling priority for the main region's threads | Not built. An unprivileged process cannot raise it again, it would also yield to every other program, and it does nothing under a container's quota or for fetches. |
| each worker pauses its own tasks | Not built. It cannot see a declared region in another process on the same cores. |
| pause whenever a declared region lags | Not built. A region that its own threads or a sink limit would stop the windows for nothing. |
| the leader sets a duty cycle, which halves and rises linearly | Chosen. Without a leader nothing commits anyway. |

Busy time cannot tell a wait for a processor from a blocking user function, and neither can CPU time. The kernel's run-queue delay can, so workers report that.
The lag omits records that wait for versions: a job whose versions have a heartbeat every 500 ms would otherwise be throttled for ever.
So was a job whose declared region had exhausted its own quota: 300 of 300 s in the simulator. A throttle for fetches now ends after 10 s without a fall of the lag, and is tried again a minute later.
Comparing read rates with and without the throttle would also release `main` during a slow catch-up, but needs an unthrottled measurement of a region that lags. It was not built.

### On real machines

With 400 workers on 25 machines, a first close began 7.8 s late. The alert worker's machine lacked processors for a moment, and the throttle limited `main` on all 25: sources that needed 47% of a thread got 3%, and regained a tenth per second.
It also fired when the load started, and in both runs with a lost zone. I had given all workers the same limit because a region advances at the pace of its slowest. That holds for a steady overload, and not for one machine's brief peak.

| rule | before | now |
| --- | --- | --- |
| the lag that counts | 100 ms, which is usual on a real network | 200 ms |
| a wait for processors limits | all workers | those of that machine. Loopback addresses are one machine, since the survivors of `half-capacity` can have two host labels and the same cores. |
| a wait for fetches limits all workers | at once, with a trial of 10 s | once the lag has not fallen for 0.4 s, with a trial of 2 s |
| the return to the full share | 10 s | as long as the lag has lasted, from 0.5 to 10 s |

These rules were checked only in the simulator. A source task on the alert worker's machine is still limited with the window tasks there, and then holds the watermark.

### The recovery of `main`

The standard `half-capacity` run of 601ff79b had an alert p99 of 11.8 s, all of it from the first 36 s after the loss. For 20 s, the alert region advanced at 0.4 times real time, although the throttle had almost stopped the reads of `main`.
It then caught up, and alerts took at most 0.95 s, also through the workers' return. So the throttle worked once `main` had recovered, and did not limit the recovery.

A smaller run (100,000 readings/s, the survivors on one core that other programs shared) shows which threads take the time. In cores, and for intervals of 4 s from the loss:

| threads | 0 to 4 s | 4 to 8 s | 8 to 12 s | 20 to 24 s |
| --- | --- | --- | --- | --- |
| both workers | 0.51 | 0.54 | 0.41 | 0.47 |
| the alert region's | 0.06 | 0.07 | 0.05 | 0.09 |
| the JIT compilers | 0.13 | 0.15 | 0.13 | 0.13 |
| the blocking threads of `main`, which load state and open writers | at least 0.16 | at least 0.10 | at least 0.05 | 0.02 |

The duty cycle reached neither of the last two, and the kernel gives each of their threads as much as one of the alerts'. With two workers left, `main` also moved onto the alert worker, where its code was cold.
At 200,000 readings/s on one core, the load there took 21 s and 0.10 to 0.35 cores, beside 0.2 to 0.35 for the alerts.

| option | verdict |
| --- | --- |
| a lower scheduling priority for those threads | Not built. A thread inherits it and cannot raise it again, and it does nothing for another process in its own scheduling group. |
| never use a small region's worker on the same machine | Not built. Two containers with their own quotas would lose half of `main`'s capacity. |
| **a loss adds no worker of a small region** | Chosen. The controller can still move tasks there, once it has measured room. |
| **the duty cycle also paces the replay of deltas** | Chosen. The remaining worker's load would otherwise take its process's whole share of the cores. |

With both, one standard run with debug logs had an alert p99 of 181 ms and a largest delay of 445 ms, and the lag fell 22 s after the workers' return. They were not timed apart, and that run had 3 cores where the earlier one had 2.
The windows pay for it: they read 10% of the input instead of 23%. All 41 tasks of `main` then share one heap, whose collector took 0.15 to 0.57 cores, and their load took 22 s.

## One controller

A move is a rent-or-buy decision: it is made once the delay that it would have saved exceeds its cost. The former timeouts follow from that. A starved alert worker has lost 0.7 s when it is first reported, which already pays for the move.
A wide region waits 22 s for the same evidence.

| question | choice | alternative |
| --- | --- | --- |
| a task's CPU time | its busy time, with the worker's share of running in runnable time | The thread's CPU clock costs two system calls per slice. |
| a source's load on the network | records per second | Readers report no bytes. Partitions do not move yet, so only a region's total matters. |
| a slow worker | is left only if its CPU time per record is high | By busy time alone, a healthy survivor that shared its cores with the alerts was excluded for 10 minutes. |
| a limit of one slow worker in four | removed | The targets' room limits the exclusions. |
| which workers prove that a starved one is alone | those that have reported since its stalls began | Older heartbeats call every worker healthy at the start of a shortage. |

`LoadScenario` checks in the simulator that placement settles. Its first failure was its own: the simulated link probes, every 250 ms, always met a pause that recurred every 100 ms, so the worker seemed unreachable.
It catches a placer that ignores a reassignment, and a target without room. It misses a settling time that does not double, since a small cluster soon has no healthy target; `RegionPlacementTest` has 30 workers for that.

## Verdicts in a shortage

With 120 workers on 3 cores, five attempts were replaced in 2 minutes: two for a worker that was cut off, one for a silent worker, and two for one that could not write to the store. All those workers were only waiting for a processor.
Heartbeats were up to 15.8 s apart, and most of the late ones reported starvation. Each replacement also omitted up to a fifth of the workers as unresponsive, whose return caused another rollback.

| option | verdict |
| --- | --- |
| a timeout from the recent gaps, as for keepalives | Not built. A healed partition also leaves long gaps, and would delay the next verdict. |
| a longer timeout for a worker that is itself starved | Not built. Leaving a worker that starves alone is right. |
| no verdict during a shortage | Not built. A dead machine would stall the job for as long as its absence starves the others. |
| **ten times the timeouts while most workers report starvation** | Chosen. A silent machine then costs 30 s. |

A worker's timeout for counting as available is fixed at its last heartbeat. Otherwise the shortage that a recovery causes would make the lost worker available again.
`StarvedClusterTest` has the three verdicts. The run with 120 workers was not repeated.

### A starved worker on a saturated machine

`benchmarks/scale` failed twice, with alert delays of 3.3 and 4.6 s. My guess had been the first window closes in cold code. A sample of each second of the second run showed otherwise:

| seconds of load | event | cores used, of 26 | largest alert delay |
| --- | --- | --- | --- |
| -13 and -1 | Two alert workers are left as starved. The workers with stalls on starved hosts are avoided too, and `main` rolls back to 890 workers. | 26 | |
| until 57 | Two preparations of five rounds each precede `main`'s return to them. | 22 to 26 | 0.8 to 6.0 s |
| 59 to 64 | nothing | 13 to 16 | 0.3 to 0.7 s |

An alert worker needs 0.21 cores there, and got about 0.10 of the saturated machine, so it was starved. But a move could not help. Its witnesses had no stalls because they had little to do: the kernel runs an idle process promptly.
The 3 rollbacks of the first `busy-cores` run have the same shape, with one move of the alerts and two of `main`.
A second run of 30 minutes, at 5,000 readings/s on four cores that builds also used, had none even without the rules below, so it does not test them.

| option | verdict |
| --- | --- |
| count all loopback addresses as one machine | Not built. A worker that is stopped nine tenths of the time would then be left only after 3 s. |
| subtract the timer's wait for a processor from the stall score | Not built. Collection pauses of up to 1.4 s, which the same shortage caused, would still count. |
| a majority of workers with a good share of their own | Not built. An idle worker has no measurable share, and counts as good. |
| some machine's other workers together get a third of the time that they want | Kept, but **it failed alone**: the next run had the same two moves, and 3.7 s. The share counts only event-loop threads, and a deployment presumably keeps other threads busy. |
| **and no other host's worker on those processors was starved within 10 s, or stalls under the same region's load** | Chosen. In both sampled runs, over 100 workers were avoided with the first verdict, so several other hosts had starved workers at that moment. |

The shares are up to 2.5 s old, so a shortage that begins at once on a small cluster can still cause one move.
A preparation also remains dear on such a machine: its workers used twice their usual CPU time for as long as it lasted.

## The missing cores

A status once asked for 23,597 cores. A new attempt reports a lag of 0 and then its whole backlog, which counted as input: in one run, 24 million readings within one sample. And a region that reads almost nothing has no meaningful CPU time per record.
The input rate is now the median of seven windows, and the extrapolation is limited. In the standard `half-capacity` run, the status asked for 2 to 4 cores, where the workers had used 6 and were left with 2.

## A slow leader

The leader measures its stalls as a worker does, and a follower without any takes over. Ratis has no way to exclude a candidate at run time, except by a configuration change. So a starved replica fails its own pre-votes for two election timeouts.
It then stands, since it may be the only one with all committed entries.
Where leading itself starved each replica, the simulator counted 21 handovers in a minute. A replica that has handed over now offers no relief for 5 minutes, which leaves 2.

In both of those runs with 1,000 workers, the leader also handed over during the deployment, because it seemed not to reach the store. I have no timings of its probes, and found two ways in which a slowness that all replicas share had that effect.
The outage was counted from the last success that the mailbox had handled, so a backlog counted although no probe was pending. And a follower sent its offer after its own write, however late, which joined two outages of under 2 s.
`LeaderHandoverTest` reproduces the second with probes of up to 4.8 s.

## Misses

An alert worker that runs a tenth of the time cost 1.5 and 1.6 s on 5 and 2 cores, against a target of 1 s. The move took 0.1 s, but the verdict came after 1.5 s: the stall score needs over a second to reach its threshold, and the worker fell behind meanwhile.
The threshold is the one with which an earlier run on 16 cores had 0.8 s. A lower one would be faster, and I have not measured its false verdicts.

I first let a small region grow when it was 90% busy, as the former rule did at 75%. In `half-capacity` on two contended cores, it kept its alerts below a second, and then spread onto the returned workers.
Those were cold and shared its cores, so the alerts were 11 s late. A growth now needs a lag. I have not repeated the run.

`benchmarks/scale` still misses its 3 s. Its first run with the rules for a saturated machine, at 1f156698, had no false move and tasks on all 1,000 workers, but a largest warm delay of 5.2 s.
The host withheld 4.9 cores on average, and the workers used 21.4 of their 26, so the machine was presumably saturated throughout. That run had no thread samples, and does not show whether an undisturbed machine passes.
A second run, at 6da3b458 with 1.4 cores of steal and 15.7 used by the workers, reached 3.6 s in one peak, and 6.5 s at the kill.
What stands in the way is the kernel's equal share for each process: on a saturated machine, an alert worker got 0.06 to 0.15 cores, and needed 0.21. The throttle was on in both sampled runs and did not free them, presumably because it limits neither markers, heartbeats nor compilation.
The design to try is a higher scheduling weight for the processes of a small region. `cluster start` lowers the priority of all such workers before any has a role, and an unprivileged process cannot raise its threads' priority again.

## Not built

Partitions and key ranges stay with their tasks. A worker at half speed that is saturated only during closes keeps its tasks, since no bottleneck lasts 15 s.
