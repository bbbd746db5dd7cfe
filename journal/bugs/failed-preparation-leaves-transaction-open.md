# A failed preparation left its transaction open without a majority

**Found by** independent testing of c8bbaf46.

**Symptom.** The broker restarted while a shard wrote a close of 24 MB and no coordinator answered. Once the broker was back, `read_committed` consumers waited another 31 and 42 s in two runs, until the transaction's timeout. The output stayed exact.

**Cause.** A failed writer cannot abort, since its writes may be in flight. The next writer's claim does that, but only a publication opened one, and none follows without a commit.

**Fix.** After a failed preparation or discard, `ShardPublisher` schedules a confirmation. Unless a publication comes first, it claims the shard after 1 s, and retries each second. The same consumers waited 0.2 s in two runs.

**Test.** `PreparedOutputTest.abortsTheTransactionOfAFailedWriterWithoutACommit`, whose four cases fail without the fix.

**Cost.** None: the next publication would have made that claim.
