# An `AssertionError` in `buildGraph` ended a worker

- **Found by** an independent test with other jobs (a model).
- **Symptom.** The worker exited, and the submission waited for its timeout.
- **Cause.** Planning caught only exceptions and `LinkageError`.
- **Fix.** Planning, and the description of a stored plan, catch everything but `OutOfMemoryError`.
- **Test.** `RegionHaltTest.refusesAGraphWhoseConstructionThrowsAnError`
- **Cost.** None.
