# A bound for the records that wait for log time

## Problem

P4 promises that every buffer is bounded. Three were not: the [sorter](bugs/sorter-never-pauses.md), a [join whose pause would stop its own versions](bugs/self-join-deadlock.md), and a reorder buffer behind a join,
which accepted the channel that held its frontier back without a limit. A sorter was seen at 5.1 GiB while its source still read. All wait for the log time of some partition, and one channel can carry both that partition and those that lead it.

## Options

| option | verdict |
| --- | --- |
| refuse the channels that are ahead | Tried before: it does not limit the slowest channel, and deadlocks if one source reaches the task on two paths. |
| fail the job at a limit | Bounded, but a partition that is merely silent would cause a restart loop. |
| pause whole source tasks, as [backlog alignment](input-alignment.md) does | A task with a silent and a leading partition must keep polling. Kept for readers that cannot pause a partition. |
| **pause single partitions, and refuse input until that has taken effect** | Chosen. |

A full buffer's request and each awaited source's lowest time merge up the checkpoint tree and return with the next trigger, so there is no new message. That takes two checkpoints, for which the task refuses its input.
The overshoot is therefore what is in flight, also while the store is unavailable. The slowest awaited partition is never paused, so waits form no cycle.

A join whose versions are independent keeps its local pause, which is exact and immediate. It is not independent if another buffer can pause its versions while that waits for the join's records, so `WaitingBuffers` follows all buffers and not only joins.

## The lead

| attempt | result |
| --- | --- |
| only the slowest partition reads | Rejected on paper: many partitions that catch up together would take turns, one for each two checkpoints. |
| a lead of twice the slowest one's progress, and all input stops at the limit | With a limit of 64 KiB, below the channels' credit, the simulator stopped jobs for good: a reorder buffer refused the frame with the frontier that would have emptied it. |
| the same, but the sources stop at three quarters, so that frames in flight still arrive | With 512 KiB, 3 of 4 seeds of `letsSeveralPartitionsCatchUpWithOneThatLeadsThem` stopped for good. The lead itself had filled the buffer, and the slowest partition could not close it. |
| above three quarters, a lead of half the progress | Chosen. The lead shrinks until the buffer is below three quarters, and a job that no pause helps slows down until it reaches the limit. |

The lead follows the sources' time, not the buffer's, so sources accelerate while the task refuses its input. With credit windows as large as a limit of 512 KiB, one timing of `WaitLimitTest` stopped for good.
A task's windows now share an eighth of the limit, and frames without records pass it.

## Reorder buffers that order by stamp

Such a buffer refused the channels that were ahead once it had grown by half of its memory since the last snapshot. Behind a join, that blocked the join's other tasks, then their producers, and so the versions that the slowest task awaited.
The job advanced by that half in each checkpoint: seed 810992 of the `async` job, with 399 bytes of memory, published nothing for 30 s. A buffer that `WaitingBuffers` lists now spills up to three quarters of the limit first, as one that orders by offset does.
Doubling the allowance while the frontier stands still was not built, since each wait would still cost several checkpoints.

## What remains

- Sources start each attempt without a limit, and a loading task takes a reserve of input. A restart during a pause therefore adds up to that much: two attempts took a buffer from 256 KiB past a limit of 512 KiB, where it stopped with its cause. The default leaves 2 GiB for this.
- A burst of more than a quarter of the limit from a window or a join upstream can reach the limit. The task then refuses the rest of that burst, and so the progress behind it, until the limit is raised.
- The data path has one comparison more for each batch in these tasks, and one for each fetched batch in a Kafka source. Neither was timed.
