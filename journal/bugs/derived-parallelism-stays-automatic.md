# A parallelism of 0 leaves it automatic

- **Found by** a review of c5f77139.
- **Symptom.** After `job rescale --parallelism 0`, which derives the value once, a job with `auto` kept following the workers.
- **Cause.** `JobRequest` removed `weir.auto-parallelism` only for a positive value.
- **Fix.** Any parallelism removes it, unless the same request sets it.
- **Test.** `ApiServerTest.endsTheAutomaticParallelismWithAFixedOne`.
- **Cost.** None.
