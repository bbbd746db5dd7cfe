# An update without `handleTimer` dropped pending timers

- **Found by** a review of c5f77139, and reproduced in the test driver.
- **Symptom.** The update was accepted without an option, and the pending timers gave no results.
- **Cause.** A plan listed only wall-clock timers as state.
- **Fix.** It marks event-time timers too, and their loss needs `--allow-dropped-state=ID`. A savepoint of 0.3.0 or 0.4.0 shows them only if the function has no ordered input and no wall-clock timers.
- **Test.** `FunctionUpdateTest.dropsPendingTimersOnlyWithTheOption`.
- **Cost.** The option is needed even if no timer is pending, as for an empty state.
