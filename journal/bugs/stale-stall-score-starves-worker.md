# A worker could count as starved for ever

**Found by** a review of the code at c5f77139.

**Symptom.** A replica took a healthy worker for starved, however long ago its last keepalive was. It was shown on the table alone, and not with a lost message in a cluster.

**Cause.** The last keepalive's stall score had no expiry. The final keepalive, which clears it, is sent once, and not to a silent replica.

**Fix.** A score counts for about 3 s.

**Test.** `WorkerTableTest.endsTheStarvationOfAWorkerWhoseKeepalivesHaveStopped`.

**Cost.** None.
