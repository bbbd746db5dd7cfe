# `advanceClock` omits retries that are due

- **Found by** independent testing of c5f77139.
- **Symptom.** After an hour in `JobTestDriver`, a `mapAsync` had made 6 of the 10 attempts that take 21 s.
- **Cause.** `ManualScheduler.advanceClock` jumps without running the actions in between.
- **Open.** No fix has been tried.
- **Test.** `AsyncMapTest`, an expected failure.
