# A wide join below the limit on offsets ends its worker

- **Found by** independent testing of [that limit](partition-frontiers-end-workers.md).
- **Symptom.** A join of 64 tasks and 16 shards after 1,600 or 2,000 files was accepted, and ended its `512m` worker.
- **Cause.** The plan counted 32 bytes for each offset. A hash table took up to 49, each output channel's batch buffer kept the size of the encoded offsets, and several frames carried them.
- **Fix.** `OffsetTable` takes 18 bytes for an entry, and a channel writes its offsets only to the frame. The plan counts two frames too, or 42 bytes, since 2,000 files still ended the worker in 2 of 3 runs. That job is now refused above about 1,550 files, and four runs with 1,540 finished.
- **Test.** `FrontierOffsetsTest` and `FrameDeferralTest`.
- **Cost.** A lookup has one more dependent load, which was not timed.
- **What remains.** The plan does not count the paths that each task of a file source keeps of all files, about 190 bytes each.
