# A re-elected leader restarted a healthy job

- **Found by** an independent test of the core (a model).
- **Symptom.** A worker lost the store under one leader, and recovered under another. When the first led again, it failed the attempt with "cannot write to the store".
- **Cause.** The count of missed probes outlived the leadership period.
- **Fix.** Each period starts with a count of 0.
- **Test.** `FaultDetectionTest.ignoresTheProbesOfAnEarlierLeadershipPeriod`.
- **Cost.** A re-elected leader must detect a lasting fault again, like any new leader.
