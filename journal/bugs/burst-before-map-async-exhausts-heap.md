# A burst before `mapAsync` exhausts the heap

- **Found by** independent testing of c5f77139.
- **Symptom.** One call that emitted a million records of 260 bytes ended both workers of `512m`.
- **Cause.** The channel's window of 1 KiB made each record a frame. Only a frame's bytes spill: its queue entry, blob and spill range stay on the heap.
- **Fix.** A channel's batches grow with its queue, to a 64th of it.
- **Test.** `BlockedChannelTest.queuesTheOutputOfOneCallInFewFrames` and `HeapLimitTest`.
- **Cost.** The receiver of such a burst gets fragments.
