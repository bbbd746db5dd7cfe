# A very long list exhausted the heap

- **Found by** an independent test of other jobs (a model).
- **How it showed.** A default worker ended while one key got 400 MB of elements that were never read. Reading such a list, or rescaling it, ended the worker too.
- **Cause.** A list was one entry, which a flush, a compaction and a delta copied to the heap several times. A read had no limit.
- **Fix.** A run holds a long list in parts of 256 KiB, newest first, which are merged like layers. A table trims its lists in place, and a delta takes them in parts. A rescaling reverses the parts of a spilled run through a local file.
  Removing expired elements from a newer part would change where a maximum length cuts the list, so placeholders of 9 bytes replace them while an older element lives.
  A read stops at the maximum length, and fails its job before the list exceeds an eighth of the heap. The list stays, and a larger worker reads it.
- **Test.** `LongListHeapTest`, `LongExpiringListTest`, `ExpiringListModelTest`, `LargeWriteModelTest`, `StateHeapTest.storesALongListInSegmentsOfBoundedSize`.
- **Cost.** Manifests have version 3. A read of a list above 256 KiB counts its elements. A list somewhat above the limit could be read before, if the heap was otherwise empty.
  The limit applies to each read, and cannot know the size of the decoded elements.
