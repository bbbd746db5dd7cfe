# The status and the dashboard show stale output as fresh

- **Found by** independent testing of c5f77139, in a browser.
- **Symptoms.** After 31 s without a broker, the output age was 18 s, and after a leader change it had peaked at 1 s. A job that is behind or stopped shows no present output age. With one empty partition, the list of jobs named that instead of a hot key.
  The demo's dashboard did not mark a stalled ranking.
- **Causes.** `StalenessHistory` counts from when it notices a stall, not from the last visible output.
- **Open.** No fix has been tried.
- **Test.** None.
