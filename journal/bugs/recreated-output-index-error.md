# An output topic with fewer partitions crashed the sink

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** After the topic was recreated with 2 instead of 8 partitions, every attempt and every new job of that name failed with an `ArrayIndexOutOfBoundsException`.

**Cause.** The last progress record named partitions that were gone, and `OutputLog` looked up their leaders.

**Fix.** Their outcome counts as [removed](partial-commit-removed.md). Staged output for a missing partition fails with an error that says to add the partitions.
A writer also reopens if an append's offset is below a known one, since its progress record would otherwise point past the transaction.

**Test.** `PartialCommitTest.opensOnATopicThatWasRecreatedWithFewerPartitions`.

**Cost.** None.
