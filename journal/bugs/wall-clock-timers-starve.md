# Backpressure and an old checkpoint delayed wall-clock timers

- **Found by** independent testing of c5f77139.
- **Symptom.** Behind a service of 5 calls/s, a true alarm had not fired after 91 s. After a recovery of 2 s in a quiet job, one was 26 s late.
- **Cause.** The source probed its log only after a poll, and took each blocked second for an outage. So it did with the age of its checkpoint. Under a backlog, an empty partition also voided every probe, and only one probe was pending at a time, which doubled the delay.
- **Fix.** Probes have their own schedule, and `PendingMarks` keeps a sample of them across the backlog. The source requests a checkpoint each second.
- **Test.** In `WallClockOutageTest`, `raisesAnAlarmUnderConstantBackpressure` and `delaysAnAlarmBrieflyAfterTheRecoveryOfAQuietJob`.
- **Cost.** A job with wall-clock timers and no output commits a checkpoint each second instead of each 30 s. With this and the second request, two idle workers with 32 partitions took 0.30 and 0.28 cores, against 0.24 and 0.25 at c5f77139. The median delay of 100 alarms was 117 and 127 ms, against 141 and 122 ms. The runs alternated on a shared machine.
