# Scattered misdated records confirm a jump

**Found by** independent testing of c5f77139.

**Symptom.** Among quarter-hourly timestamps, 18 misdated records, none next to another, made 26,300 correct ones `LATE`.

**Cause.** Each punctual record that repeated the log time was taken for a stopped clock, and 16 refuted runs confirmed the jump.

**Fix.** [Only consecutive records confirm a jump](../one-jump-threshold.md).

**Test.** `JumpThresholdPropertyTest.ignoresRecordsThatAreDatedAhead`; `CorrectInputTest.closesWindowsAfterAClockHasStopped`.

**Cost.** Time waits, until `withMaxJump`, if stopped clocks leave no four correct records in a row.
