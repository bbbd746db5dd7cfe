# A worker whose writes failed only above 16 KiB kept its tasks

- **Found by** the author of [the larger probe](empty-probe-hides-store-fault.md) (a model), and confirmed in the simulator.
- **Symptom.** One worker's writes failed above 20 KiB, and the job did not finish in 300 s. With a limit of 8 KiB, it finished.
- **Cause.** Only a failed `StoreProbe` excluded a worker, and the probe has 16 KiB.
- **Fix.** A worker's reply to that probe has the size of a write that fails or has taken 10 s. `LargeWriteProber` has a worker without such a write store that size, and then the suspect, whose timeout is 100 times the first's duration and at least 10 s. After 7 consecutive failures, each after a success of the other worker, its tasks move. It gets none until it can write that size or no other worker is left.
- **Rejected.** Any fixed size leaves a gap, and a larger one loads a store that is already slow.
- **Test.** `PartialStoreFaultTest.finishesIfAWorkersWriteLimitIsAboveTheProbeSize` and `blamesNoWorkerIfTheStoreRefusesASizeFromAll`. With a file size limit of 100 kB on one of three worker processes, a job that had stalled for the 80 s observed finished after 26 s.
- **Cost.** Up to two writes of the stalled size per second, and one every 30 s from each avoided worker. Two new control messages and one new field. A new leader tries the worker again.
