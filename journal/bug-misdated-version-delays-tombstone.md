# A misdated version delays the tombstone of another key

**Found by** an independent test of the changes to event time (a model).

**Symptom.** A refuted version was dated 10 days ahead, in the past. The tombstone behind it took effect at that date, so readings joined a deleted version.

**Cause.** Since [a refuted record may follow an outage](bug-ambiguous-time-jumps.md), it keeps its time. It also passed that on to the records without a time.

**Fix.** It passes its time on only to records whose own time is within the lateness of it.

**Test.** `HeldVersionsTest.deletesAKeyAtTheLogTimeAfterAMisdatedVersion`.

**Cost.** A tombstone without a time between the first record after an outage and an old record takes effect at the old log time, as in 0.2.0.
