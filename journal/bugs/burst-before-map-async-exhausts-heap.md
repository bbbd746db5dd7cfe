# A burst before `mapAsync` exhausts the heap

- **Found by** independent testing of c5f77139.
- **Symptom.** One call that emitted a million records of 260 bytes ended both workers of `512m`.
- **Cause.** The channel's window of 1 KiB makes each record a frame. Only a frame's bytes spill: its queue entry, blob and spill range stay on the heap.
- **Open.** No fix has been tried.
- **Test.** `HeapLimitTest`, an expected failure.
