# A function that gained timers used a watermark from before its input changed

- **Found by** an independent test of the core (a model).
- **Symptom.** One update gave a stateful function without timers a source that was behind, or a higher lateness. A second gave it timers. They fired at once, so an hourly count of 3 became three counts of 1. A window behind the function failed each attempt.
- **Cause.** The first update is accepted because the function uses no event time. But the function still stored its time, and never lowered it.
- **Fix.** After a change of such a function's description, it restores no time, watermark or timestamp floor. That includes the second update, so it also covers a first one that an earlier release applied.
  Its state then loads before it starts, since a snapshot during a background load would keep that time, as an independent review (a model) noted.
- **Test.** `FunctionTimeUpdateTest.forgetsTheTimeOfAFunctionThatHasNotUsedIt` and `LoadingStatusTest.loadsAChangedFunctionBeforeItsFirstCheckpoint`.
- **Cost.** After such an update, the function's watermark is unknown until its inputs have sent their times, and the tasks load their state from the store.
