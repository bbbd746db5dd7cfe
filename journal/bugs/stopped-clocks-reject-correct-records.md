# Stopped clocks make correct records rejects before a temporal join

**Found by** independent testing of [the single threshold](../one-jump-threshold.md).

**Symptom.** Of four meters that report each quarter-hour, one's clock stopped. 738 of the others' 900 readings were `FUTURE` rejects. Release 0.4.0 joined them.

**Cause.** Four jumps never followed each other. A held run must be decided at 1,000 entries, at a later confirmation or at the end of the input, and that rejected the jumps beyond four reporting intervals.

**Fix.** That decision loses either the jumps or the records between them, so it now keeps the larger group. It confirms the lowest jump if the reporting interval explains it, no record between them has advanced the log time, and there are at least four jumps and no fewer than such records.
A source that holds no records still waits, since that loses nothing.

**Test.** `JumpThresholdPropertyTest.rejectsNoCorrectRecordBesideAStoppedClock`.

**Cost.** The readings wait until that decision, or until the job declares `withMaxJump`, as the status advises. A misdated majority that meets those conditions makes the correct minority `LATE`.

## What remains

Stopped clocks that outnumber the running ones, or at least four in a row that equal their number, still refute their jumps. `rejectsNoCorrectRecordBesideAMajorityOfStoppedClocks` shows it.
Release 0.4.0 confirmed the jumps after 16 refutations, which is what [scattered misdated records](isolated-misdated-records-confirm-jump.md) exploited. Waiting instead only moves the rejects to the 1,000th entry.
- **Also open.** Independent testing of 60ab15aa showed it with one stopped clock of two, in 2 of 8 partitions: if a run ends with two stopped records, the others lead by one, and all jumps are rejected. Release 0.4.0 rejects none of them.
