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

## A failover onto few workers

- **How it showed.** One of ten runs on 40 workers of `96m` and busy cores (9d1a67ed) logged `OutOfMemoryError` in 14 lines, and failed its verification. Its logs were lost, so its cause and whether its output was only incomplete are not known. Each worker that ends causes three or four such lines.
- **Measured.** The grid job read a backlog of 8 million readings on 40 workers of `96m`, which shared 4 busy cores with a second cluster or with tests. `SIGSTOP` made workers silent.

  | build | paused workers | fewest workers of `main` | ended workers | output |
  | --- | --- | --- | --- | --- |
  | 88f76061 | none | 34 | 0 | exact |
  | 88f76061 | 20 | 14 | 0 | exact |
  | 88f76061 | up to 30, and once the coordinator and the broker | 9 | 0 | exact |
  | 9d1a67ed | up to 30 | 3 | 2, so the job stopped | exact after `job resume` |
  | before the fix below | 37 | 3, then 1 | 3 | not verified |
  | with the fix below | 37 | 3 | 1 | exact |

- **Cause.** A failover places all tasks on the workers that answer, whatever their heap. In the run on 9d1a67ed, the coordinator chose 3 workers although 10 were not paused. Those that ended had more than 30 tasks each, whose minimum buffers do not fit beside the 12 MB of the JVM and the libraries.
- **Wrong guesses.** The full combiner that keeps its entries (3b635904) and the runs of partitions (30c1ff04) are both in 9d1a67ed. Combiners and fetch queues were not among the largest parts of its two heap dumps.
- **Fixed part.** In those dumps, about 40 open spill files of restoring tasks retained their write buffers: 8.1 and 8.7 of 30 MB, outside any budget. `RunFileWriter` now has buffers only while it writes a run. `SpillFileHeapTest` fails without that.
- **Open.** Two dumps of the run with 37 paused workers had no large share of spill files, and a worker still ended with the fix. No single kind of buffer dominates there. A failover could wait until the available heaps hold the tasks, but `HeapEstimate` knows only a lower bound for idle tasks and a high one for small regions, and a job that would fit must not wait. No test shows this.
- **Was it the [order of a restored channel](restored-channel-order.md)?** Not shown. The same backlog on 40 workers of `96m` and 4 shared cores gave exact output, no `OutOfMemoryError` and no corrupt frame in 3 runs of c5f77139 and in 2 runs with that fix. One run of each had three killed workers. The main region restarts on busy cores even without a kill, so the failed run could have restored such a channel.

## Many tasks without a failover

- **Measured.** The grid job at parallelism 40 was accepted on 3 workers of `96m`, and ended two of them on a backlog of 3 million readings, in one run without a fault. Each had 36 tasks, 17 of them Kafka sources. Its live heap was 30 MB, of which 14 MB were byte arrays.
- **Open.** The arrays were not attributed. A likely part is the fetch response of each source task, which has at least one whole batch however small its share is. A budget for the fetches of all tasks has not been tried.
- **Fixed part.** 40 file readers ended such a worker too, since each parsed a block of 128 KiB. A block is now a sixteenth of the task's memory, and at least 4 KiB. The test is `ManyFilesTest.parsesAtMostASixteenthOfItsMemoryAtOnce`. With that, 40 file readers before a stateful function or a join no longer ended the worker within 30 s.
