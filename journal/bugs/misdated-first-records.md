# Two misdated first records set a partition's time

**Found by** the project's own list of assumptions, and reproduced by independent testing of c5f77139.

**Symptom.** All 360 later records were `LATE`. With `ofLogTime()`, one minute counted 300 instead of 60.

**Cause.** Two records confirmed a first time, a short jump in a young partition, and a heartbeat.

**Fix.** They need [the threshold of every other jump](../one-jump-threshold.md).

**Test.** `JumpThresholdPropertyTest.ignoresRecordsThatAreDatedAhead`; `CorrectInputTest.acceptsTheRecordsAfterAMisdatedHeartbeat`.

**Cost.** A partition has no log time for its first 5 s or 1,000 records. A shorter log that does not end needs heartbeats, an idle timeout or `withoutJumpConfirmation()`.
