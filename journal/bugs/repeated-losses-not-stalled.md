# Attempts kept failing, and the status had no stall cause

- **Found by** an independent test under overload (a model).
- **Symptom.** The attempt number rose with one silent worker after another, and `stall_cause` stayed null.
- **Cause.** Only the job's own errors counted as repeated failures. Each attempt commits a checkpoint at its start, which resets the commit age.
- **Fix.** Three losses of running workers within a minute are a stall cause, for as long again as they took. It is derived from the job's record, so it outlasts an election. Ended processes do not count, so a rolling restart raises no alert.
- **Test.** `FaultDetectionTest.reportsAttemptsThatKeepLosingWorkersBetweenCommits`.
- **Cost.** The cause remains for up to a minute after the last loss.
