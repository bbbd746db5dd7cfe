# Wall-clock timers report live meters after a short outage that no checkpoint records

- **Found by** independent testing of a780a002.
- **Symptom.** A proxy before Kafka was down for 2.5 s, and the source's worker was killed at the end of that time. A producer with a reconnect backoff of 20 s returned within `weir.max-reconnect-ms`, and all its 12 meters were reported silent. So they were after an outage of 1 s during which the worker was paused.
- **Cause.** `LogOutages` recorded an outage only at the next answer. The next attempt saw an unobserved time below 6 s and the same leader epoch, and so waited only as long again.
- **Fix.** A probe that has waited for over 1 s opens a gap, and each observed outage requests a checkpoint at once. The stored form is unchanged.
- **Still open.** An outage that changes no leader leaves no trace if the source task is down or paused, or restarts before that checkpoint commits, and has an answer within 6 s of the last.
- **No fix keeps alarms punctual.** Take two runs with the same restart. In one, the meter dies at that moment. In the other, a cut during the restart sends its producer into a backoff. Until that producer returns, the log's records, offsets and epochs are equal in both, and Kafka does not report which producers are disconnected. So a timer that is punctual in the first run is wrong in the second.
- **A second observer does not help.** The leader or another worker could probe the log during the restart, but it too cannot see a cut on the producers' path, and a job may have one worker.
- **Attempt, not kept.** `LogOutages.recordAnswers` gave each unobserved time over 1 s the whole wait. The expected failure then passed, and all four seeds of `delaysAnAlarmBrieflyAfterTheRecoveryOfAQuietJob` failed: each such recovery [delays true alarms by 30 s](wall-clock-timers-starve.md), where the manual promises only as long again. The other 66 cases of that class passed. An outage within a restart of under 1 s would remain.
- **Test.** In `WallClockOutageTest`, `waitsForTheProducersIfTheWorkersRestartAtTheEndOfAShortOutage`, and the expected failure `waitsForTheProducersAfterAShortOutageWhileTheWorkersAreDown`.
- **Cost.** Up to two more checkpoints for each outage.
