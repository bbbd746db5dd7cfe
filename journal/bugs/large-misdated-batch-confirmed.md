# A batch of large misdated records is confirmed

**Found by** an independent test (a model).

**Symptom.** 250 records of 10 kB with one wrong timestamp made all later records late.

**Cause.** A run that held more than 4 MiB was confirmed, to bound its memory.

**Fix.** The run stays undecided, and its further records [wait on disk](ambiguous-time-jumps.md).

**Other attempts.** Emitting them at the log time would give correct large records after a pause an old version.

**Test.** `CorrectInputTest.refutesABatchOfLargeMisdatedRecords`.

**Cost.** Checkpoints store those records.
