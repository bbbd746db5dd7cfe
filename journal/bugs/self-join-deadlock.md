# A join with its own aggregates hangs

**Found by** an independent test of the operators (a model).

**Symptom.** Once 256 MiB of readings waited for their own averages, the job read nothing more.

**Cause.** The join paused its input, and so the source of the versions that would have released it.

**Fix.** `WaitCycles` finds the joins and reorder buffers whose pause can stop the versions that they wait for, also through another join. They keep spilling to disk.

**Test.** `JoinProgressTest.pausesNoBufferThatCanStopItsOwnVersions`.

**Cost.** Only the local disk limited those buffers, until [sources could pause single partitions](../waiting-records.md). `WaitingBuffers` has replaced `WaitCycles`.
