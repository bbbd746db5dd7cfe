# The result of a final timer failed a session window

- **Found by** an independent test (a model).
- **Symptom.** Each attempt failed with `plus session gapMillis=1000 overflows` once a timer at `Long.MAX_VALUE` emitted a record.
- **Cause.** The operator refused a session whose end is not a `long`.
- **Fix.** The end saturates at `Long.MAX_VALUE`, so the session closes with the input. An earlier end would close it while further final timers fire.
- **Test.** `HighestTimestampTest`.
- **Cost.** None measured.
