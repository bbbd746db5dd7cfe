# A reorder buffer queued minutes of work

- **Found by** independent testing with Kafka and S3, before release 0.5.0.
- **Symptom.** A stateful function of 50 ms per record before a keyed sink got ten times its capacity. A rescale or an update stopped the commits for up to 60 s and was then refused. Behind a join, a stop kept records in its channels, so its savepoint refused another parallelism.
- **Cause.** The reorder buffer consumes its channels at the speed of a copy while it waits for the frontier. The [drain limit](../drain-limit.md) took that for the function's rate.
- **Attempted fix.** `GrowthLimit` measures what the function processes in a second of activity, and that caps the channels' drain limit. Between two snapshots the buffer grows by 2 s of it, or 3 s from a channel that holds the frontier. Records before a marker always pass, so the frontier arrives.
- **Failed.** Without the cap, the windows doubled with each checkpoint. Without a limit for the slowest channel of a merge, channels with equal stamps all passed.
- **Test.** `OverloadedJobTest.operatesAJobWhoseSlowFunctionAwaitsOffsets`, whose four seeds failed before. Its counterpart for stamps also passed before, so only the real runs show that case.
- **Result.** Six rescales took 5 to 6 s each, in one run on a shared machine. Before, the first four took 37, 6 and 11 s and a refusal.
- **Cost.** After a submission, an update or a rescale, the limit grows with each checkpoint. On S3, a backlog of a million records took 4.4 to 4.8 s instead of 1.8 to 2.7 s, and one of five million 10.4 and 11.0 s instead of 9.0 and 10.1 s (shared machine). A job with a [long checkpoint interval](long-interval-starves-ordered-function.md) has no such limit.
- **Limits.** The buffer takes the smallest windows in each checkpoint until the frontier arrives. At 100 ms per record, the simulated job therefore still needed over 20 s, and the tests use 25 ms. Behind a join, the limit applies only once the function has run for a second, and [the join's own waiting records](overloaded-job-not-rescalable.md) have none.
- **Undone, so the bug is open,** and its tests went with the fix. Eight records of 60 MB before an ordered function took 7 s without the limit, and over 100 s with it, at about 2 MB/s. The function presumably processes nothing while a record's fragments arrive, so the credit stays at its minimum. A cheap backlog also took 11.1 s instead of 5.8.
