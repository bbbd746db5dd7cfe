# Results behind a slow call had no limit in bytes

- **Found by** a review of c5f77139.
- **Symptom.** Behind one slow call, a `mapAsync` task kept up to 16 times its concurrency in results, whatever their size.
- **Cause.** Only the inputs counted against the task's memory.
- **Fix.** A waiting result keeps its share of the concurrency until it has been measured by its encoding, which then counts against that memory. It is measured only once another call needs that share.
- **Test.** `AsyncMapTest.limitsTheBytesOfResultsBehindASlowCall`.
- **Cost.** One encoding for each such result. With results that have no codec, a task continues behind a slow call only up to its concurrency.
