# A worker that alone lacked a broker kept its tasks

- **Found by** an independent test of the Kafka connector (a model).
- **Symptom.** One of two workers could not connect to Kafka, and the job stalled until `weir worker drain`. The message did not name the worker. Nothing was lost. [Submissions were refused too](first-worker-without-broker-refuses-submissions.md).
- **Cause.** The leader probed the workers' access to the store, but not to a connector's server.
- **Fix.** While a task is stalled, `ConnectionProber` has a reference worker and then each stalled one run `checkConnection`. A worker that fails for 10 s and at least 3 times, each after a success of the reference, is a loss of the attempt, as with the store. The region avoids it until its check succeeds or no other worker is left. In a shared outage the reference fails, so no worker is blamed, and the 10 s become 45 s, longer than the JVM's DNS cache.
- **Rejected.** Excluding the worker from all jobs, as with the store, would roll back jobs that do not use the server. `fetchPartitionCount` as the check passes while one of several brokers is unreachable.
- **Test.** `FaultDetectionTest.leavesAWorkerUntilItReachesTheBroker` and the four tests after it. With two workers and two brokers behind proxies, output was complete and without duplicates 21 s after a rescale onto a worker that lacked both brokers, and 29 s after one broker became silent for one worker. Outages of 30 s and 40 s for both workers caused no rollback.
- **Cost.** Each check builds the graph, at least every 16 s during a stall or while a worker is avoided. A server that returns for the workers more than 45 s apart causes a rollback. A new leader tries the worker again, at the cost of another stall and two rollbacks. A custom connector must implement `checkConnection`.
