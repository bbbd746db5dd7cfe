# A fenced broker stopped the `kafka` transport

**Found by** an independent test with network partitions (a model).

**Symptom.** An edge stood still for as long as a broker was cut off from the rest of Kafka. Other attempts failed with a false "retention removed it or Kafka lost it".

**Cause.** The reader took its leaders from the fenced broker at each retry, and believed that broker's short log.

**Fix.** It follows the [newest metadata](isolated-broker-bounded-read.md), and reports a loss only from a confirmed leader.

**Test.** `StaleBrokerTest.readsAnEdgesBatchFromTheCurrentLeader`.

**Cost.** None beyond that fix.
