# A Debezium source with many partitions starts slowly

**Found by** independent testing of 071965ce.

**Symptom.** With 600 partitions, the results after a start or resumption took 12.2 to 12.4 s, and 2.1 to 2.7 s with 0.4.0. The machine was shared.

**Cause.** The reader waited for the recent changes of one partition after the other, each with its own connection and metadata.

**Fix.** The first event starts one scan of all partitions of the reader. After a failure, each has its own. The results take 2.1 to 2.4 s.

**Test.** `RepeatedChangeTest.dropsTheRepetitionsOfAllRestoredPartitions` checks the result of that scan, and not its duration.

**Cost.** The recent changes of a quiet partition are read too.
