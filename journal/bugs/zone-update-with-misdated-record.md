# One misdated record lets a harmless time-zone update stop a job

**Found by** independent testing of c5f77139.

**Symptom.** After one reading dated 2062, rules that differed only in summers from 2030 failed every attempt of the updated job.

**Cause.** One hash covered the bounds of all days from the watermark to the latest record, also those without a record.

**Fix.** `ZoneRulesCheck` keeps the ranges of the windows that have had a record, and stores a hash for each.

**Test.** `ZoneRulesChangeTest.checksOnlyTheDaysThatHaveARecord`.

**Cost.** A snapshot has 24 bytes for each isolated open window, in a new section. Until `cluster finalize` it also has the former one.
A range that 0.4.0 has stored does not say which of its days have a record, so it stays whole. So does the stop, if the new rules move the misdated record's own window.
