# The key cache exhausts the heap

- **Found by** independent testing of c5f77139.
- **Symptom.** `maxBy` over 1,000 records of 400 kB, after one short record, ended workers of `512m`.
- **Cause.** `HotKeyCache` measures one record in 8,192, and `DirectMappedKeyCache` then keeps 2,048 accumulators of any size.
- **Open.** No fix has been tried.
- **Test.** `HeapLimitTest`, an expected failure.
