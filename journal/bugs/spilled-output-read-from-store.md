# A shard read its output from the store inside an open transaction

**Found by** the logs of a close on 400 workers.

**Symptom.** Each `EndTxn` began 200 to 500 ms after the commit. By the code, a silent store would have kept the transaction open, since the read also blocks its expiry.

**Cause.** Output beyond the task's share of the heap spills, and the spill file was released once a checkpoint had stored it.

**Fix.** The first 64 MiB of a shard's unpublished output keep their spill files. A preparation ends before a pack that only the store has, and commits before such a pack is read.

**Test.** `PreparedOutputTest.preparesACheckpointThatExceedsTheMemory` and `readsFromTheStoreOnlyBetweenTransactions`, and `CheckpointWriteTest.readsAStoredBlobFromItsKeptSpillFile`.

**Cost.** Up to 64 MiB of local disk for each shard, while its output waits.
