# Each task kept its last large record on the heap

- **Found by** an independent test of the core (a model).
- **Symptom.** A `512m` worker with 48 tasks of a stateless function ended with `OutOfMemoryError` after 50 records of 4 MB, although only one was in flight.
- **Cause.** The key and value views of a task's `RecordCursor` referred to its last frame. Reusable buffers of joins, windows, maps, combiners and sink edges also kept the size of their largest value, outside any budget.
- **Fix.** A cursor drops its views with its array. Those buffers are replaced after a large value, through `ScratchBuffers`.
- **Test.** `LargeRecordRetentionTest` searches the objects of nine idle jobs for large arrays.
- **Cost.** An allocation for each value or interval join list above 32 KiB; not measured.
