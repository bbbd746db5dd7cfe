# A slow checkpoint silently closed the sink's writer

**Found by** a review of the code at c5f77139.

**Symptom.** If a checkpoint committed more than 2 s after its output was prepared, the publication started with a new claim, and no log said so.

**Cause.** The expiry closed the writer. Its successor initializes five producers, and reads the aborted transaction to exclude a partial commit.

**Fix.** The expiry only aborts the transaction, and logs its size and age. The 2 s count from the last write, up to 3 s in all.
From the expiry of 8 MB to the next commit, the slowest of eight shards took 277 and 253 ms, against 1,004 and 887 ms with a new claim. The round trip to the three brokers was 12 ms.

The output of such a checkpoint is still written twice, since [a longer wait](../prepared-close.md#design) would delay consumers in an outage.

**Test.** `PreparedOutputTest.discardsALateCheckpointWithoutAnotherClaim` and `SinkPipelineTest.leavesNoTransactionOpenAfterItDiscardsChunks`.

**Cost.** None known.
