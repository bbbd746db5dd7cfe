# A batch of large misdated records is confirmed

**Found by** an independent test (a model).

**Symptom.** 250 records of 10 kB with one wrong timestamp made all later records late.

**Cause.** A run that held more than 4 MiB was confirmed, to bound its memory.

**Fix.** Its records leave with their own times, as they would without confirmation, and the run stays undecided.

**Other attempts.** Emitting them at the log time would give correct large records after a pause an old version.

**Test.** `CorrectInputTest.refutesABatchOfLargeMisdatedRecords`.

**Cost.** If they are misdated, they wait in the join until their date or a `reset-time`, and so does the ordered output behind them.
