# The grid job ends one small worker after another

- **Found by** an independent test of the core (a model).
- **How it showed.** On 1,000 workers of `96m`, the alert region exhausted the heap of each worker that it moved to.
- **Cause.** Placement counted threads only. Heap dumps of a run on 100 workers showed 8 of 30 MB in the JVM and the libraries, and the rest in the minimum buffers of 16 alert tasks beside a source of the main region. The worker's own collections then counted as starvation, so the region moved every 5 s.
- **Fix.** A small region spreads until each task has 4 MiB of the heap above 16 MiB. Where the heap is the limit, it avoids the workers with another copy of its source. The delay between moves for starvation doubles, up to 160 s.
- **Test.** `RegionPlacementTest`.
- **Cost.** On small workers, the region spans more processes, and so has more remote channels.

## A worker of the main region

- **How it showed.** After that fix, one of 40 workers still exhausted its heap in 1 of 3 runs on a backlog.
- **Cause.** Its heap dump had 30 MB. It ran two source tasks and was the first worker of a write group. The buffer memory was a quarter of the whole heap, 8 MiB, although 8 MB belong to the JVM and the libraries, and each kind of buffer sizes itself by that figure:
  3.1 MB of checkpoint parts, 2.7 MB of fetch responses, 1.8 MB for a sink, 1.6 MB of channels and links, and 1.5 MB of combiners. The joins' three writers for waiting records had another 3 MB, outside any budget.
- **Fix.** The buffer memory is a quarter of the heap above 16 MiB. A chunk of waiting records is a sixteenth of the task's share, from 16 to 256 KiB.
- **Measured.** In five runs on 40 workers, none ended, and the fullest heap held 22 or 23 MB after a full collection.
- **Test.** `WaitingRecordsTest.keepsItsBuffersWithinHalfOfTheTasksMemory`, `MemoryPlanTest`.
- **Cost.** Every worker has 4 MiB less buffer memory: half as much at `96m`, and 5% less at `1g`. A task with a share below 4 MiB lists more chunks in its checkpoints.
