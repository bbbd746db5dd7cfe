# `advanceClock` omits retries that are due

- **Found by** independent testing of c5f77139.
- **Symptom.** After an hour in `JobTestDriver`, a `mapAsync` had made 6 of the 10 attempts that take 21 s.
- **Cause.** `ManualScheduler.advanceClock` jumps without running the actions in between.
- **Fix.** While a `mapAsync` has pending inputs, the driver runs the job in steps of at most 500 ms, and jumps only over the rest.
- **Rejected.** Running every step of any job: a test that advances a year would take millions of them.
- **Test.** `AsyncMapTest.makesAllRetriesThatAreDueInOneStepOfTheClock` and `makesTheSameRetriesAtAnyDivisionOfTheTime`.
- **Cost.** A day in which a call keeps failing took 5.3 s, in one run on a shared machine. Meanwhile wall-clock timers fire at their step, and not at the end.
