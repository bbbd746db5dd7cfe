# A rescaling to many tasks exhausted the heap

- **Found by** an independent test of large state (a model).
- **How it showed.** A default worker with 600 MB of state ended at each attempt to go from 4 to 32 tasks.
- **Cause.** Each task could keep a 32nd of the worker's state memory as deltas on the heap, and prefetch a 64th.
- **Fix.** Deltas that await a checkpoint or a replay share an eighth of it. Beyond that, they spill or are not prefetched.
- **Test.** `StateHeapTest.sharesOneLimitAmongTheDeltasOfAllStores`.
- **Cost.** One atomic addition for each blob, and more deltas pass through the local disk.
