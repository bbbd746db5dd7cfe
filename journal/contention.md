# Contention for processors

**Problem.** At [the full size](full-size.md), speculation took 30% of all cores in the last 5 s before a close, beside the sources and the alert worker.
And the alert region stayed on a machine that lost a sixth to a third of its cores to its host.

## Speculation

`SpeculationRule` paced only the start of each further segment, and a task's 2,857 keys fit one. [The throttle did not charge it either.](bugs/throttle-ignores-speculation.md)

| option | verdict |
| --- | --- |
| start each task at its share of the lead, and run it at once | Not built. A task with many segments would end late, and one that has not started at the close loses the speculation altogether. |
| estimate the close from the wall clock | Not built. Log time need not be that clock. |
| follow the watermark instead of the clock | Not built. A replay would speculate on all keys, at a cost and without a gain. |
| 16 rounds of equal key shares, whose offsets lie within one round | Replaced. All first steps fell into 0.2 s, and a first step loads and interprets its code. |
| **16 rounds over half of the lead, which start within its first fifth** | Chosen. Multiples of the golden ratio give the offsets, so that they are even for the task indexes of any machine. |
| **and a flush of the watermark that starts the lead** | Chosen. It happens at most every 5 s, which spares a replay. |
| a discarded rehearsal in an attempt's first window, to compile the code | Not built. It would call the function outside the lead that the user has declared. |

`WideCloseScenario` with 160 workers, 16 sources, 1,120 tasks of 500 keys and a lead of 3.6 s. Each row has two closes of two seeds, in virtual ms since the close. Calls take no time there.

| build | first call | last call | % of the calls in the busiest 250 ms | published |
| --- | --- | --- | --- | --- |
| no pacing, as before for one segment | -2,940 to -1,992 | -2,641 to -1,260 | 79 to 99 | 1,580 to 1,640 |
| rounds | -2,789 to -1,990 | -362 to **195** | 20 to 25 | 1,558 to 1,642 |
| and the flush | -3,381 to -3,324 | -859 to -767 | 25 | 1,564 to 1,666 |
| and the staggered start | -3,389 to -3,320 | -852 to -741 | 17 to 18 | 1,568 to 1,643 |

So the load is even, and the close itself gains nothing where processors are free. Most keys are read later within the lead than before, but the flush starts the lead on time, so a job with late records can see more repairs than with a late start. That was not measured.

**The rounds alone ended late.** The edge's periodic flush is 4.5 s apart at the full size, and an idle task reads such a frame up to a second later.
Two runs with 400 workers, at 8974c87e and 923f6c3d, had only the first rounds: tasks started 2.7 to 3.6 s before the close instead of 4.5, and the last ended between -0.5 and +0.1 s. In one close, 2 of 2,800 were interrupted.
With the flush and the staggered start, [three more runs](full-size-waits.md) ended 1.0 to 1.2 s before the close in seven of nine closes, and at -0.5 and +0.4 s in two first ones.

`benchmarks/grid delay --rate 250000 --cluster '--workers 6 --hosts 2 --worker-memory 1500m --threads 4' --submit '--parallelism 192'` compared 03de320a with the first rounds and the throttle's charge, on 12 cores of a shared machine.
The output was exact. The runs are in their order, and each measures one or two closes. Delays are in ms.

| build | alert p50 | p99 | input acknowledgment p99 | window p99 | engine's cores |
| --- | --- | --- | --- | --- | --- |
| before | 32 | 198 | 149 | 1,496 | 3.75 |
| rounds | 37 | 281 | 231 | 1,415 | 4.02 |
| before | 38 | 336 | 249 | 2,130 | 4.19 |

The alerts follow the acknowledgments, so these runs show no difference. One more with the rounds was cut off by its time limit, and one of the former build with 16 workers on 7 cores fell 28 s behind.

### Wrong guesses

- I took the work itself for the load. A task's median busy time was 7 to 12 ms in later closes, and 60 to 371 ms in a process's first. So most of it is cold code, once for each of the 400 processes.
  In the first of those runs, that close had nearly all of the slowest 1% of alerts: the alert worker's machine went from 5 to 7.4 busy cores.
- The end that `SpeculativeFiring` logged was too late, as suspected, but the start was late as well.

## A machine that loses its cores

Nothing measured steal time. The wait of the event-loop threads says little about another machine, since [the kernel runs an idle process promptly](overload.md#a-starved-worker-on-a-saturated-machine).
Workers now report the machine's busy, steal and idle time from `/proc/stat`, which takes 0.07 ms for each report. They are sent only after `cluster finalize`.

| question | choice | alternative |
| --- | --- | --- |
| a machine's share | busy time in busy and steal time, averaged over 15 s. While it is less than 10% idle, the worker's own wait counts too. | That wait on an idle machine is the latency of wake-ups, which would follow the region everywhere. |
| the limit | 80% | I began with the throttle's 75%. The alert worker's machine keeps 4 of 8 cores busy, so the loss of a sixth gives 75.5%. |
| the target | a share that is 1.25 times as high, and a quarter of its cores idle | Without idle cores as evidence, a machine whose workers have little to do looks good when every core is busy. |
| the cost | 15 s, since `main` then leaves the new worker | With a small region's 0.4 s, one burst would move it. |
| contention that follows the region | After a move, the next needs a share that is lower by that factor, or 10 minutes without contention. | A doubling wait alone would move it about six times in an hour. |
| a lasting throttle as a reason of its own | Not built. | A throttle that `main` causes makes the other machines look idle. One that steal time or other processes cause shows in the share. |

In `ContentionTest`, the region leaves after more than 20 s and within 2 minutes. It stays for 30 minutes among machines that are alike, and moves once if the contention follows it. A new region and a new standby prefer a machine without such steal time.
**No move has run on real machines.** Loopback addresses are one machine, and on the quiet hosts of the run at 923f6c3d nothing moved.

The throttle and the verdict on starvation keep their own measurements, since they must act within a second.
After a move, `main` gives the contended machine its full share of tasks, and possibly a source.

## Sources beside the alert worker

Nothing changed. In a large cluster, each other worker of that machine gets one task of the widest operator, and the run at 923f6c3d had 15 window tasks and no source there.
Those cannot leave, since a job uses every worker. In a small cluster, the machine is too large a part to spare.

## Verdicts and moves

Five suspicions about the same classes were confirmed: [a stale stall score](bugs/stale-stall-score-starves-worker.md), [a verdict on bystanders](bugs/verdict-convicts-paused-worker.md), [blamed standbys](bugs/store-outage-discards-standby.md),
[a move without its reason](bugs/decided-move-outlives-its-reason.md) and [a move without the cost rule](bugs/quarantine-bypasses-cost-rule.md).
With their fixes, one run at 20,000 readings/s on a saturated machine had exact output, and fault delays of 0.84 s for both a silent and a slow alert worker.
