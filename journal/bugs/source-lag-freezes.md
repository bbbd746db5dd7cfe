# The source lag froze under backpressure

**Found by** an independent test of the status and metrics (a model).

**Symptom.** With a paused Kafka source, the lag stayed at 3,052 while 111,757 records were unread.

**Cause.** Only a fetch updated it, and no fetch is sent while the queue is full.

**Fix.** `LagMonitor` asks each leader for its last stable offsets at every metadata refresh, on a connection that no fetch occupies.

**Test.** `SourceStallTest.updatesTheLagWhileTheTaskReadsNothing`.

**Cost.** One request to each leader every 2 s from each source task.
