# Punctual readings join an old version

**Found by** an independent test of the operators (a model).

**Symptom.** With quarter-hourly readings, a lateness of 1 h and one meter in 50 delayed by 30 minutes, 96% of the readings got an older price.

**Cause.** Each quarter was a jump, any record near the log time refuted it, and a refuted record was joined at the log time.

**Fix.** In a source that holds jumps, a record within the lateness of the jump no longer refutes it. A delayed record beyond the lateness still does, so that it is accepted, but the refuted records keep their own log time if the partition's reporting interval (`Cadence`) explains their lead. Log time can then decrease within a partition, so a broadcast join keeps each partition's order by itself (`WaitingRecords`).

**Other attempts.** Rejected on paper: a vote between jumps and other records makes a correct minority late, and joining every refuted record at its own time lets one wrong date stop ordered output for years.

**Test.** `CorrectInputTest.matchesTheResultsWithoutConfirmation` compares seeded input with and without confirmation; see also `joinsPunctualReadingsWithTheVersionOfTheirQuarter`.

**Cost.** A misdated record within the lateness and four reporting intervals waits in the join until its date, and so does the ordered output behind it. Source snapshots have a new section, `time-evidence`.
