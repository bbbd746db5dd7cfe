# Asynchronous calls

## The problem

A `map` that calls a service blocks its task, and with it the markers. Six tasks with blocking calls of 50 ms reached 78 records a second.

## Where the operator runs

| option | result |
| --- | --- |
| Fused into the task before it, without a key | No shuffle. But a stateless stage cannot pause its producer or hold a frontier, and the pending records of a window's results have no partition by which to rescale them. |
| **A keyed vertex** | Chosen. A shuffle costs far less than a call. Key groups rescale the pending records, and offsets and stamps restore the order behind it as behind any other shuffle. |

The operator is a FIFO queue that restores each record's position, time and stamp for its result. It lowers its output time and its frontier to those of the queue.

## Checkpoints with empty channels

A stop, an update and a savepoint need empty channels. Waiting for the calls there would have made the pending records mere channel state, with no update rule of their own.
But then a job whose service is down could not be stopped, rescaled or given another address. So the operator takes all of its channels' records into the queue, which spills, and stores them as a temporal join stores its waiting records.

The join's update rules did not all carry over. A join releases each partition in order, so the reorder buffers behind it are empty at such a checkpoint. Calls in different tasks finish in any order, so those buffers hold later offsets.
When state moves between regions, a join's records without a stamp get one. The same rule for pending calls put them behind the unstamped records in the next buffer: 4 of the first 20 seeds of `AsyncMapSimulationTest` published out of order. They now stay without a stamp.

## The queue

- Records lie in segments of 16 KiB. A checkpoint writes a segment once, and again only if its first record has changed.
- A frontier over all pending records would cost their number in each slice, and a slice can handle a single completion. Each segment keeps its bounds, and the first computes them again after an eighth of it has left, and before a marker.
- Finished calls do not count against the concurrency, or one slow call would idle all others. They count against 16 times the concurrency and against the task's memory budget.
- A call that waits for a retry does count, so an outage admits no further records.
- The credit window follows a task's rate per active time, and this task is idle while it waits. It would have grown to its maximum, which is seconds of calls. Time in which input waits for the service now counts as active.

## The delay behind the shuffle

Beside Flink, the worst gap was the time from the end of a call to its visible result: a median of 0.8 to 1.9 s against 0.15 s, with 8 tasks of concurrency 20 and a backlog (`calls-small` of [the comparison](../docs/benchmarks/calls-and-timers.md), on 4 busy cores).
A keyed sink publishes an offset once every task has passed it. Each channel had a credit of at least 16 KiB, and 64 KiB at first, which is seconds of calls, and the tasks were at different positions in theirs.

| least window of a channel | calls/s | median delay | 99th percentile |
| --- | --- | --- | --- |
| 16 KiB, 64 KiB at first | 3,150 | 1,863 ms | 5,844 ms |
| 1 KiB | 3,057 and 3,054 | 189 ms | 337 ms |

The smaller window costs 3% of the rate, probably since a full channel now stops the source while another task has free capacity. With concurrency 1,000 the rate sets the window, and nothing changed.
What remains against Flink's 125 ms is that wait for the slowest task, which a job without a shuffle does not have.
