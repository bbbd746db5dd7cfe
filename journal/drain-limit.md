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
