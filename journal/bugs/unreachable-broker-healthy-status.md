# An unreachable broker stopped all windows of a job that looked healthy

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** Workers could not reach a new broker, so the watermark waited. `job status` showed no cause.

**Cause.** The errors of `TopicMonitor` were only logged.

**Fix.** Each `OperationQueue` reports its last error while operations wait, and the reader includes those of the partition count and the end offsets.

**Test.** `SourceStallTest.namesTheUnreachableBrokerThatHoldsTheWatermark`.

**Cost.** None.
