# A long lateness lets two records confirm a first time

**Found by** reading the jump filter.

**Symptom.** With a lateness of an hour, two misdated first records made all later ones `LATE`.

**Cause.** Two records suffice if the source declares `withMaxJump`. The filter inferred that declaration from a jump limit of 5 minutes, which a lateness of 5 minutes or more also gives.

**Fix.** `JumpSettings` states the declaration.

**Test.** `JumpThresholdPropertyTest.ignoresTwoMisdatedFirstRecordsDespiteALongLateness`.

**Cost.** Such a source needs four records for its first time, as the manual says.
