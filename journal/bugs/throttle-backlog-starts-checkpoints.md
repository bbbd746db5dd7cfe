# A throttled region's backlog starts checkpoints without a pause

- **Found by:** a trace of the checkpoints' causes in `benchmarks/scale`, at 8388b42b.
- **Symptom:** 1,000 cold workers saturated their 26 cores for 28 to 35 s, although they need 9 later. Alerts took up to 3.5 s in that time, which can reach into the measurement.
- **Cause:** the throttle slowed the sources of `main`, which fell behind. A backlog of over 1 s needs no request, so checkpoints followed each other without a pause: 23 in 25 s. Each takes about 15 core-seconds on 1,000 workers, so the alert region kept waiting for processors, and the throttle stayed.
- **Fix:** a backlog starts no checkpoint while the root's worker is throttled. Requests of tasks still do.
- **Test:** `PacingSimulationTest.startsNoCheckpointsForTheBacklogOfAThrottle`.
- **Cost:** a throttled region acknowledges its input later, at least every 30 s. [The next limits](../next-limits.md) has the runs.
