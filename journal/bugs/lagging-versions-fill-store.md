# A lagging input fills the store

- **Found by** independent testing of c5f77139.
- **Symptom.** With versions 30 s behind, an input of 0.5 MB/s wrote 500 MB/s to the store. One slow join task of 64 stored 2.1 GB for 70 MB.
- **Cause.** `MergeBuffer.writeRecords` copies all records in memory into every checkpoint, and each small state delta then keeps that whole object.
- **Open.** Not built: a blob for each checkpoint's new records, merged in tiers. That alone does not suffice while the lagging input advances, since `SortedRun.addToSnapshot` writes the remainder of a partly released run again in each checkpoint. A checkpoint must be able to refer to the end of a stored blob. `OrderedOperator` copies its reorder buffer likewise.
- **Test.** `MergeBufferTest`, an expected failure.
