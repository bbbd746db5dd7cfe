# A worker that alone lacks a broker keeps its tasks

- **Found by** an independent test of the Kafka connector (a model).
- **Symptom.** One of two workers could not connect to Kafka, and the running job stalled. The message did not name the worker. Nothing was lost.
- **Cause.** The leader probes the workers' access to the store, but not to a connector's server.
- **Open.** Only [the planning](bug-first-worker-without-broker-refuses-submissions.md) is fixed.
- **Way on.** `weir worker drain` for that worker.
- **Test.** The expected failure `FaultDetectionTest.leavesAWorkerUntilItReachesTheBroker`.
