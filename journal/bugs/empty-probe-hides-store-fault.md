# A worker that could write only small objects kept its tasks

- **Found by** an independent test of the core (a model).
- **Symptom.** One worker's packets to S3 were dropped above 1,400 bytes. The job committed nothing for the 90 s observed, and no task moved.
- **Cause.** Workers and coordinators probed the store with an empty object.
- **Fix.** Both write 16 KiB, which exceeds a jumbo frame (`StoreProbe`). A path that fails only above that size [has its own probe](large-writes-fail-undetected.md).
- **Test.** `FaultDetectionTest.finishesIfAWorkerCanWriteOnlySmallObjects`.
- **Cost.** 16 KiB/s from the leader, and at most 3.2 MiB/s from all workers while a job is stalled.
