# Many followed files exhaust the heap

- **Found by** independent testing of c5f77139.
- **Symptom.** 5,000 small CSV files ended a worker of `128m`, and 40,000 one of `256m`.
- **Cause.** Each followed file keeps its parser and a tail of 4 KiB, and each task a sample of every file. No budget counts them.
- **Open.** No fix has been tried.
- **Test.** `HeapLimitTest`, an expected failure.
