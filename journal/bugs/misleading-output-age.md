# The status and the dashboard show stale output as fresh

- **Found by** independent testing of c5f77139, in a browser.
- **Symptoms.** After 31 s without a broker, the output age was 18 s, and after a leader change it had peaked at 1 s. A job that is behind or stopped shows no present output age. With one empty partition, the list of jobs named that instead of a hot key.
  The demo's dashboard did not mark a stalled ranking, and once in 14 catch-ups it ranked a feeder from 4 of its 5 meters.
- **Causes.** `StalenessHistory` counts from when it notices a stall, not from the last visible output. `DispatchState.findCompleteWindow` assumes one writer for each partition.
- **Open.** No fix has been tried. The output topic cannot show that a window is complete: order holds only for each key, and a silent meter looks like one whose task is behind. The dashboard needs the sink's published time.
- **Test.** None.
