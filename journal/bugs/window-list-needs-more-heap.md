# A window's list that fitted release 0.4.0 stops the job

- **Found by** independent testing of 0658050e. No release has it.
- **Symptom.** Workers of `512m` listed 780,000 integers of one window in release 0.4.0, and then only 480,000.
- **Cause.** Format version 5 stores each record's position, which counted toward the limit of an eighth of the heap.
- **Fix.** A window reads its lists in parts and sorts them without an object for each element, so its limit is [a quarter of the heap](sliding-window-list-ends-workers.md). An element counted at least 22 bytes before, so a position of up to that length always fits.
- **Test.** The 780,000 integers were listed again on real processes. `HeapLimitTest` covers the limit, but not that number.
- **What remains.** The quarter covers both sides of a `coGroup`, each of which could have an eighth.
