# The test driver refused savepoints of its earlier release

- **Found by** an independent review of the fixes (a model).
- **Symptom.** 127 of 400 savepoints from the driver of 0.2.0 were refused with `would lose reorder-buffer`.
- **Cause.** That driver planned each sink as keyed. [The fix of that](driver-orders-unkeyed-sink.md) removed reorder buffers from the plan of an unchanged job.
- **Fix.** A job that started in an earlier driver keeps keyed sinks, also across further savepoints.
- **Test.** `DriverSavepointTest.restoresAnUnkeyedSinkThatAnEarlierDriverOrdered`.
- **Cost.** Such a job still gets more order than on a cluster.
