# The test driver orders an unkeyed sink

**Found by** an independent test of the operators (a model).

**Symptom.** A function before an unkeyed sink got ordered input in `JobTestDriver`, and not on a cluster.

**Cause.** The replacement sink did not forward `isKeyed()`, and hid a change of the shard count.

**Fix.** It forwards `isKeyed()`, and refuses an update of a declared shard count. It keeps one shard, so that savepoints that the driver has written still restore.

**Test.** `DriverSinkTest`.

**Cost.** None.
