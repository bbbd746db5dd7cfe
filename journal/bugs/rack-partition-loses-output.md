# A healing partition removed committed output

**Found by** an independent test with network partitions (a model).

**Symptom.** One broker and one worker were cut off for 30 s. When the links returned, 7 to 21 committed records never reached a `read_committed` consumer, without an error.

**Cause.** The replaced worker reopened its shards through the cut-off broker, whose transaction state was frozen at `CompleteAbort`. `TransactionMarkers` took the new attempt's open transactions
for skipped markers, since it matched only the producer id. It copied the epoch from the partition, so Kafka's fencing accepted the abort marker.

**Fix.** A marker needs three pieces of evidence:

- The coordinator knows the open transaction's epoch. A commit has exactly that epoch; an abort that fences a producer has a later one. So Kafka refuses a delayed marker once a later epoch has written.
- The partition's leader names the same coordinator. The epoch alone is not enough: an idle writer keeps its epoch while the coordinator moves away and back, so the interim one can freeze with it.
  The leader has verified its open transaction with the coordinator of that time, so its metadata is not older than that transaction.
- A second observation equals the first, as before.

Proving the coordinator current with `InitProducerId` first was rejected: that erases the outcome, so a crash before the marker would leave a hanging transaction.

**Test.** `StaleCoordinatorTest`.

**Cost.** One request to each affected leader, only before a marker is written.
