# Wall-clock timers report live meters after a short outage that no checkpoint records

- **Found by** independent testing of a780a002.
- **Symptom.** A proxy before Kafka was down for 2.5 s, and the source's worker was killed at the end of that time. A producer with a reconnect backoff of 20 s returned within `weir.max-reconnect-ms`, and all its 12 meters were reported silent. So they were after an outage of 1 s during which the worker was paused.
- **Cause.** `LogOutages` recorded an outage only at the next answer. The next attempt saw an unobserved time below 6 s and the same leader epoch, and so waited only as long again.
- **Fix.** A probe that has waited for over 1 s opens a gap, and each observed outage requests a checkpoint at once. The stored form is unchanged.
- **Still open.** An outage that changes no leader leaves no trace if the source task is down or paused, or restarts before that checkpoint commits, and has an answer within 6 s of the last.
- **Rejected.** The whole wait after each restart would [delay true alarms by 30 s](wall-clock-timers-starve.md) after a recovery of 1 s. Kafka does not report which producers are disconnected.
- **Test.** In `WallClockOutageTest`, `waitsForTheProducersIfTheWorkersRestartAtTheEndOfAShortOutage`, and the expected failure `waitsForTheProducersAfterAShortOutageWhileTheWorkersAreDown`.
- **Cost.** Up to two more checkpoints for each outage.
