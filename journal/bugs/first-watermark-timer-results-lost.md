# Windows dropped the results of timers at the first watermark

- **Found by** an independent test of the core (a model).
- **Symptom.** With `registerTimer(getWatermark() + 1)`, a window behind the function got 591 of 1,000 keys.
- **Cause.** The first watermark is `Long.MIN_VALUE`. Window arithmetic saturates there, so a pane was removed before any window contained it.
- **Fix.** A timer's result has a timestamp of at least `Long.MIN_VALUE / 2`. Sources already reject such records as late.
- **Test.** `LowestTimestampTest`.
- **Cost.** One comparison for each timer.
