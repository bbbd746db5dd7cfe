# A lagging input fills the store

- **Found by** independent testing of c5f77139.
- **Symptom.** With versions 30 s behind, an input of 0.5 MB/s wrote 500 MB/s to the store. One slow join task of 64 stored 2.1 GB for 70 MB.
- **Cause.** `MergeBuffer` and the reorder buffer of `OrderedOperator` copied all records in memory into every checkpoint, and each small state delta then kept that whole object. A partly released spilled run, and the temporal join's partly released chunk, were written again in each checkpoint.
- **Fix.** A checkpoint writes a blob of the new records, and refers to the others.
  - What remains of a partly released blob is a range of the stored one (`Blob.shareStoredRange`). A location already has an offset, a length and a checksum, so no format changes.
  - Each blob takes an index entry in each checkpoint, so `MergeTiers` merges 32 short neighbors, until they have 64 KiB. Only neighbors in the order of arrival merge, which keeps the order of equal stamps.
  - `RecordSegments` finds the unchanged ranges of a reorder buffer or a join's tail by comparing bytes. A reorder buffer therefore keeps its held records in their order of arrival.
  - `LogTimeSorter` has lost its own limit of 512 KiB in memory.
- **Failed.** Copying all that precedes a blob's last released record wrote 3 to 4.2 times the input. Referring to each range stays below 3.
- **Test.** `MergeBufferTest`, `RecordSegmentsTest`, `WaitingRecordsTest`.
- **Cost.** A checkpoint merges a `MergeBuffer`'s new runs instead of concatenating them, and a reorder buffer keeps a copy of its last checkpoint in memory. A restore reads more blobs. Without a lag, a record takes 140 to 210 ns in a `MergeBuffer` at 100 records per checkpoint, against 140 to 170 ns in 0.4.0, and 135 to 230 against 95 to 140 ns if each waits for one checkpoint. At 20,000 records it is no slower (CPU time of three warm runs on a shared machine).
- **Result.** In one run each, the store received 1.9 MB/s with the lag of 30 s and 1.1 MB/s without, and held at most 28 MB.
- **Limits.** A task that gets less than 2 KiB per checkpoint has further tiers, and its index entries can exceed its records. A checkpoint log receives a remainder again until the store has its blob. [A spilled reorder buffer](spilled-reorder-chunk-rewritten.md) needed a further fix.
