# With an idle timeout or an added partition, timing decides what is late

- **Found by** the project's own list of assumptions.
- **Symptom.** One log gives a `LATE` reject if its second record is written a minute after its timestamp, and none in a replay.
- **Cause.** The timeout advances the partition's time by the wall clock. The time also passes a partition that does not exist yet.
- **No fix is possible.** The live run must close the window before the record exists, or the timeout has no effect. The replay has only the log, which does not show the delay. [The design](../own-time-or-reject.md#what-cannot-be-detected) has both runs.
- **Avoid it** with heartbeats instead of the timeout, and with fixed partitions.
- **Test.** An expected failure in `AmbiguousTimeTest`.
