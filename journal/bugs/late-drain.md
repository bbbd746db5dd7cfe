# A deposed leader's drain left no worker

- **Found by** an independent test of the coordinator (a model).
- **Symptom.** A drain was requested while the leader was cut off from the workers. Its successor confirmed `worker undrain`, and the drain of the other worker. When the network healed, both were drained.
- **Cause.** A link retains a message for two minutes, and a worker accepted an exclusion from any leader.
- **Fix.** An exclusion has its term, each leader announces its term to every worker, and a worker ignores lower ones.
- **Test.** `FaultDetectionTest.ignoresADrainThatArrivesAfterAnElection`.
- **Cost.** One message, and so one connection, from a new leader to each worker.
