# A timer's result followed later ones after the lateness rose

- **Found by** an independent test of the core (a model). It was a regression of the sorting before keyed sinks.
- **Symptom.** A function sent versions to a join and results to a keyed sink, and set a timer behind the watermark. After an update from 5 s to 10 minutes of lateness, the sink got the results 1, 3, 4, 2.
- **Cause.** The result's timestamp was raised to the former watermark, and its log time to that plus the new lateness, which was ahead of the input. A sorted function also fired all timers behind the former watermark at once.
- **Fix.** The floor raises only the timestamp. A sorted function fires no timer whose log time its input has not passed.
- **Test.** `FunctionTimeUpdateTest.keepsTheOrderOfTimerResultsAfterTheLatenessRises`, whose 20 seeds all fail without the fix.
- **Cost.** One comparison for each timer; not measured.
