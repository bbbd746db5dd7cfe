# The key cache exhausts the heap

- **Found by** independent testing of c5f77139.
- **Symptom.** `maxBy` over 1,000 records of 400 kB, after one short record, ended workers of `512m`.
- **Cause.** `HotKeyCache` measured one record in 8,192, and `DirectMappedKeyCache` then kept 2,048 accumulators of any size. The batches of `Combiner` and `FusedJoinInput` held 128 objects of any size likewise, and the join loaded and kept the versions of a whole batch.
- **Fix.** `HeapSizes` compiles an estimator for each immutable type, which reads only the lengths of strings and decimals. The cache is emptied above its share of the budget, and a `KeyBatch` ends above 64 KiB. The combiner also checks its table within a batch, and the join loads one uncached version at a time.
- **Test.** `HeldAccumulatorsTest`, `BroadcastJoinBatchTest`, `HeapSizesTest` and `HeapLimitTest`.
- **Cost.** One load for each string of a held object. A type without strings or decimals has a constant size. A broadcast join of 100 million small records took 4.6 to 5.1 s in the test driver, against 4.1 to 4.7 s before (11 runs each, on a shared machine), or about 3 ns more for each record. Removing the estimates or the clearing of the batch did not recover that. One pair of grid replays was too noisy to show it: 1.10 million readings per CPU-second before, and 1.32 million after.
