# The buffer before a version function never pauses its input

- **Found by** an independent test of the core (a model).
- **Symptom.** One partition before a stateful function that sends versions is far behind. A task buffers 5.1 GiB, and its source still reads. The heap stays bounded, but the local disk and the store grow.
- **Cause.** `LogTimeSorter` has no byte limit, unlike a reorder buffer's 4 GiB.
- **Failed attempt.** Above a limit, the task refused the channels whose log time was ahead of the slowest one's. With a limit of 0, five suites of version tests ran without a deadlock.
  It does not limit the slowest channel, so `SorterLimitTest` still failed. It was dropped since, by the code, it deadlocks if one source reaches the function both directly and through an operator that delays its time.
- **Open.** A limit in the sorter alone would deadlock: one channel can carry both the partition that is ahead and the one that the records wait for.
  A fix must pause single partitions at the source, which `SourceReader` cannot do.
- **Test.** `SorterLimitTest.pausesItsInputAtTheLimitOfAReorderBuffer`
- **Closed** by [a pause of single partitions at the source](../waiting-records.md), and a limit at which the input stops. `WaitLimitTest` replaces the test.
