# The demo's dashboard ranked an incomplete window

- **Found by** independent testing of c5f77139, in a browser.
- **Symptom.** Once in 14 catch-ups, it ranked a feeder from 4 of its 5 meters.
- **Cause.** A window counted as complete once each output partition had a later one. Several tasks write to a partition, and order holds only for each meter.
- **Fix.** `WindowResultCounter` counts each window's meters in the readings, by the job's rules. A window is ranked once the readings have closed it and that many results have arrived.
- **Rejected.** Waiting for each known meter: the load chooses meters at random, so most windows lack some. No status has a sink's published time.
- **Test.** `DispatchStateTest.ranksOnlyCompleteWindowsInAnyOrderOfArrival`.
- **Cost.** `gridcheck watch` reads and parses the readings too, and needs the job's window options.
