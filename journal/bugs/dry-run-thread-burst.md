# Each dry run started over a hundred threads

- **Found by** `benchmarks/soak` on commit 8388b42b.
- **Symptom.** A new standby had up to 170 threads instead of about 50, for 10 s after each of its dry runs. So did a worker that prepared an upgrade.
- **Cause.** All 8 tasks restored their broadcast join at once, with up to 16 reading threads each. `BoundedExecutor` also held its lock while a thread started: in one dump, 47 threads waited for that lock and one read from the store.
- **Fix.** A dry run starts two tasks at a time, and the executor starts a thread outside its lock.
- **Test.** `DryRunTest.startsItsTasksOnAtMostTwoThreads` and `BoundedExecutorTest.runsActionsWhileTheStartOfAThreadIsPending`.
- **Cost.** The later tasks of a dry run have less of its 3 s. [The delays at 20,000 readings/s](../soak.md#attempts) show no cost; higher rates and a remote store were not measured.
