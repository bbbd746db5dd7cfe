# A worker that alone lacks a broker keeps its tasks, and plans jobs

- **Found by** an independent test of the Kafka connector (a model).
- **Symptom.** The first of two workers could not connect to Kafka. Three updates and a submission were refused, and the running job stalled. Neither message named the worker. Nothing was lost.
- **Cause.** The first available worker plans each job. The leader probes the workers' access to the store, but not to a connector's server.
- **Open.** No fix has been built. Planning on another worker would accept a job that then stalls on the first, so the leader must also compare the workers' access to each server.
- **Way on.** `weir worker drain` for that worker ends both effects.
- **Test.** The expected failure `FaultDetectionTest.plansOnAnotherWorkerIfTheFirstLacksTheBroker`.
