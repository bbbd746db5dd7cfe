# A mistyped parallelism ends all workers

- **Found by** an independent test of the command line (a model).
- **Symptom.** `job rescale --parallelism 16000` on two `512m` workers was accepted, and both ended with `OutOfMemoryError`.
- **Cause.** Nothing compared a plan's tasks and channels with the workers' heap.
- **Fix.** Heartbeats carry the heap limit, and `HeapEstimate` refuses a plan whose idle tasks would fill half of the available heap. A plan that is no larger than the previous one is never refused, so a job can always shrink.
- **Measurement.** The live heap of one worker with the tutorial's job, from class histograms. That is about 30 kB for a task and 1.4 kB for a channel.

  | keyed tasks | 2 | 64 | 500 | 2,000 |
  | --- | --- | --- | --- | --- |
  | 2 source tasks | 11.4 MB | 13.3 | 26.4 | 78.0 |
  | 32 source tasks (2 in the first column, 16 in the last) | 11.4 | 19.0 | 52.8 | 118.5 |

- **Test.** `RegionPlacementTest.refusesTasksThatExceedTheWorkersHeap`.
- **Cost.** Wire version 5. The estimate covers one region, and ignores other jobs.
