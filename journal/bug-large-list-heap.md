# Appending to a very long list exhausted the heap

- **Found by** an independent test of other jobs (a model).
- **How it showed.** A default worker ended while one key got 400 MB of elements that were never read.
- **Cause.** A list was one entry, which a flush and a compaction copied to the heap several times.
- **Fix.** A run holds a long list in parts of 256 KiB, newest first, which are merged like layers. A table trims its lists in place.
- **Open.** A list must still fit the heap to be read, to be rescaled from a spilled run, or if it has both a time-to-live and a maximum length: removing expired elements from a newer part would change where the length cuts it. `LongExpiringListTest` shows the last.
- **Test.** `StateHeapTest.storesALongListInSegmentsOfBoundedSize`, `LargeWriteModelTest`.
- **Cost.** Manifests have version 3.
