# State values of 1 MB exhausted the heap

- **Found by** an independent test of large state (a model).
- **How it showed.** A default worker ended within 2 s while 8 tasks updated 400 such values.
- **Cause.** A snapshot copied 32 entries at a time, whatever their size, and each task kept its buffers at their largest size.
- **Fix.** A batch also ends at 32 KiB. A store frees its delta buffer beyond its share of `HeapBudget`, and its value buffers beyond 32 KiB.
- **Test.** `StateHeapTest.logsLargeValuesOneAtATimeAndKeepsNoCopy`.
- **Cost.** Each access to a value above 32 KiB allocates its buffer.
