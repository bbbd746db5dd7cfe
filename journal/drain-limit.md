# Bounding a channel in its consumer's time

**Problem.** A credit window was 30 ms of the task's capacity, but at least 16 KiB for each channel, and 64 KiB at the start. At 250 ms per record, that is minutes of work, so no checkpoint with empty channels completed and an overloaded job could not be rescaled. A `kafka` edge held up to 315 full batches.

**Decision.** `DrainLimit` caps each window at what the task has consumed in its last second of activity, from that channel or on average, and at no less than 512 bytes. The other places where input accumulates follow from it:

| input | bound |
| --- | --- |
| credit that was granted before the task became slow | A lower grant revokes what is unused. |
| a sender's batch | A quarter of the window, and 128 bytes before the first grant. It [grows with the sender's queue](bugs/small-batches-exhaust-heap.md). |
| a `kafka` edge | The window pays for references, and sets the batch size and the pending appends. Their product follows the limit. |
| the reserve of a loading task | 3 s at the rate in its snapshot, from format version 5. |

A sink only stores its input, and accepts all of it during an alignment, so it has no such limit.

**Options.** Only the last was built.

| option | result |
| --- | --- |
| a lower floor alone | The first window and the first batch already hold minutes of work. A fast job with many channels needs the floor for its batches. |
| extrapolating from the first records | A fast function before a slow one looks fast until its output blocks, and a backlog fills its window before then. |
| a moving average | It needs many seconds to fall from a fast function's rate, while the overload fills the old window. |
| restoring channel state at another parallelism | It would remove [the remaining case](bugs/overloaded-job-not-rescalable.md). It needs a new rule for the progress, frontiers and order of redistributed frames. |
| what was really consumed | With 16 records/s of capacity and 1,000 of input, on a shared machine: a rescale took 10 s and a savepoint 8 s. Before, the rescale was refused after 60 s. |

**Cost.** Each attempt starts with windows of 512 bytes, which grow by what is consumed, so a channel needs some round trips more to reach its full rate. So does one whose task has been blocked for over a second.

## The cost on a wide job

A source with 2,800 channels pays those round trips on each of them, with batches of 128 bytes.

**A start.** On 400 workers, the first checkpoint under load had 243 and 163 MB of channel state and took 4.2 and 4.9 s. With 0.4.0 it had 12 MB and took 2.1 s.
The bytes were on the sources' workers, and 11 to 18 MB each suggest the first flush of a combiner. Aligned windows with more than 64 tasks now start with 16 KiB for each channel.

| | 0.4.0 | from 512 bytes | from 16 KiB |
| --- | --- | --- | --- |
| grants received in the first 4 s, on 560 simulated channels with relays, in two seeds | not run | 9,122 and 4,920 | at most 1,680 |
| channel state of the largest first checkpoint, in MB: 2 sources and 1,400 tasks on 6 processes, one run each on a saturated machine | 0.1 | 2.6 | 0.5 |

In one run on 400 workers with that start, the first two checkpoints under load had 7 and 10 MB of channel state. They still took over 3 s each, and the first close began 7 s late, for a cause that was not examined here.

The price is that a backlog can queue 16 KiB for each channel before a slow window function has first run. A start with other operators, or with fewer tasks, is still slow.
Extrapolating the rate of storing would have the same price. A drain that stores its input and fires nothing would need no limit for aligned windows; it was not built.

**A recovery.** From format version 5, a snapshot has the task's limit, and a task with the same code and keys resumes it. In the [simulated wide close](wide-checkpoint.md#the-simulated-close), a worker was killed 1 s before a close. Each cell has two seeds.

| | 0.4.0 | from 512 bytes | resumed |
| --- | --- | --- | --- |
| thousands of grants until the close is visible | 29, 29 | 101, 103 | 37, 41 |
| ms from the due time until the sources have read it | 269, 306 | 439, 338 | 194, 377 |

The builds also differ in how they checkpoint a close, and the simulator has no CPU time, so only the counts compare. No real recovery was timed.

**A close** gets no further round trips. Its burst goes to sinks, which have no limit, and the channels into the windows have grown long before.
By their code, the batches that grow with a queue only merge frames that already wait, and `LargeValueBudget` acts only from 256 KiB on, while a task's chunk for a shard has 3 kB. Those two were not timed by themselves.
