# The sink committed a rolled-back checkpoint's output

**Found by** an independent test with network partitions (a model).

**Symptom.** The first bootstrap server lost the rest of Kafka, and later a worker was killed. Its open transactions became visible, and the job then demanded `reset-sink`.

**Cause.** The new writer asked the fenced broker for the transaction coordinator, read its frozen `CompleteCommit`, and wrote commit markers for transactions of a later epoch.

**Fix.** The [evidence for a marker](rack-partition-loses-output.md). The coordinator is also looked up at the broker with the [newest metadata](isolated-broker-bounded-read.md).

**Test.** `StaleCoordinatorTest`.

**Cost.** None beyond those two fixes.
