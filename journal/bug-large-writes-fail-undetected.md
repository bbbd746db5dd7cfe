# A worker whose writes fail only above 16 KiB keeps its tasks

- **Found by** the author of [the larger probe](bug-empty-probe-hides-store-fault.md) (a model), and confirmed in the simulator.
- **Symptom.** One worker's writes failed above 20 KiB, and the job did not finish in 300 s. With a limit of 8 KiB, it finished.
- **Cause.** Only a failed `StoreProbe` excludes a worker, and the probe has 16 KiB.
- **Open.** Any fixed size leaves this gap, and a larger one loads a store that is already slow. A fix must probe with the size of the failing write, on the other workers too, since the store may refuse it from all. That has not been attempted.
  `weir worker drain` moves the tasks.
- **Test.** `PartialStoreFaultTest.finishesIfAWorkersWriteLimitIsAboveTheProbeSize` is expected to fail.
