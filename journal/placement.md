# The placement of a small region

**Problem.** Spread like any job, the grid job's alert region would run on up to 32 workers. Its checkpoint would wait for the slowest, share the collector pauses
and the window closes of each, and roll back with any of them. A silent worker was left after 3 s, and a slow one after 20 s, by a comparison with its peers in the same attempt,
which a region on one worker does not have.

## Isolation

These options were compared by reasoning and in the simulator. None has a delay figure of its own.

| option | verdict |
| --- | --- |
| a priority queue in the shared event loop | Not built. A task would still wait for a running call, up to the overrun limit of 20 ms, and a backlog of the small region would stop the wide one. |
| separate threads for declared regions | Chosen for shared workers. They start only on a worker that runs such a region. |
| a process of its own | Chosen from three workers on. Nothing else removes the wide region's collector pauses. |
| a machine of its own | With 16 workers on a machine, 15 would have no task, but a submission must use every worker. They get one task each instead of seven. |
| the small region on all workers of its machine | Not built: each checkpoint would need 16 processes. |

## The next worker

A dedicated spare compiles its code only if it processes records, which repeats the side effects of user functions and costs a worker.
The wide region already runs a copy of the same source, decoder and join, and Kafka's client classes. So the small region moves to a worker with that copy,
and the wide region leaves 5 s later. Moving both at once would put the wide region's restore and replay beside the alerts' catch-up.

## Detection

- **Silence.** The only worker of a region sends a heartbeat at least every 250 ms, so a pause of 1 s leaves a gap of 1.25 s. The timeout is 1.5 s.
  No peer can confirm the silence. The leader instead requires unbroken heartbeats from another worker, which rules out its own pause or partition.
- **Starvation.** Busy time cannot tell a starved process from a backlog or a blocking user function. A timer's lateness can. One pause adds at most 500 to a score
  whose threshold is 700. The timer runs every 230 ms while the score is 0, and every 10 ms otherwise. A host that takes the CPU away in slices below 20 ms is not detected.
  If most workers stall, nothing moves.

## An overloaded machine

With the test suite's clusters sharing one machine, two rules rolled back a job of 10,000 readings/s, each followed by a rollback of the wide region:

- The alert worker was found starved, because the only other worker's score was 0 at that instant. The destinations must now have had no stall for 3 s.
- The alert region doubled its workers, because busy time includes the wait for a processor.

Forbidding all moves within a machine was rejected: a process can have its own CPU quota, and a busy region gains from idle cores. Such a move needs more evidence instead:
3 s of starvation, the usual 3 s of silence, or CPU time for 60% of the busy time. The fault delays below for a silent and a starved worker of one machine predate this.
In one run beside the other cluster tests, a worker that ran a tenth of the time was now left after 7.9 s.

With eight test classes at once on 32 cores, the last commit was up to 3.9 s old and a savepoint found no cut within its timeout, so the suite now runs five.

## Requests of a restore

A broadcast table gets 10 changes per second, each in another checkpoint object, and flushes after 512. Each of 8 tasks read up to 512 blobs, 16 at a time.
Flushing every 32 changes would have added about 2.5 PUTs per second and more runs. Instead the log concatenates its small blobs once no rollback can revert them,
and the result is part of the next checkpoint object. One store with one change of 100 bytes per checkpoint (`SmallDeltaTest`):

| after | requests to restore, before | merged | bytes of that checkpoint, before | merged |
| --- | --- | --- | --- | --- |
| 500 checkpoints | 503 | 20 | 14,729 | 721 |
| 1,000 checkpoints | 495 | 26 | 14,381 | 779 |

The references had been nearly all of the checkpoint. Every seventh checkpoint now also carries a merged blob of up to 9 kB.

## Fault delays

Single runs on a machine that other jobs kept at a load average above 100 on 32 cores, with four workers of four threads. Times are in ms from the fault.
At 40,000 readings/s, with one broker and a local store (`benchmarks/grid delay --faults`), the output was exact:

| fault of the alert worker | verdict | first commit | fault delay |
| --- | --- | --- | --- |
| paused for 1 s | none | | 1,101 |
| killed | 42 | 367 | 781 |
| silent | 1,546 | 1,712 | 1,866 |
| runs a tenth of the time | 1,965 | 2,150 | 827 |

## A small region on several machines

One machine of the reference deployment receives about 200 MB/s, which is 5 million readings/s. Its threads are then mostly idle, so busy time never asks for a second worker.
The worker count therefore also doubles while the lag of idle sources grows. The leader keeps the rate at which that happened; without it, the low busy time would halve the count again after 5 minutes.
On real machines that rule at first doubled the region for a load writer that started 6 s late: the readings were paused for its feeder events. So it counts only sources that are behind all others.

A run at 10 million readings/s had reached 4 workers by using 128 source tasks. Its markers took 32 ms for 3,136 channels, against 1 ms for 256 channels on one worker, and the alert p99 was 461 ms.
`weir.small-region-min-workers` gives a region those workers with a quarter of the tasks.
