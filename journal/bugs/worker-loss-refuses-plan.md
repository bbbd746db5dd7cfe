# A job was refused for its size if a worker ended during its planning

- **Found by** an independent test of the coordinator, by reading (a model).
- **Symptom.** In the simulator, the refusal named a negative heap size.
- **Cause.** The workers' heaps were added after the planning. An ended worker counted as `Long.MAX_VALUE`, and the sum overflowed.
- **Fix.** They are added before the planning.
- **Test.** `FaultDetectionTest.acceptsAJobIfAnotherWorkerEndsDuringItsPlanning`.
- **Cost.** None.
