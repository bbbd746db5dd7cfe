# A deleted or replaced version returns

**Found by** an independent test of the changes to event time (a model).

**Symptom.** A key stayed in a temporal join after its tombstone, if a delayed record or 3 MB of records followed its version.

**Cause.** A refuted or oversized run kept its own log times. The tombstone, or a later version, got the partition's lower log time, and so took effect first.

**Fix.** A tombstone within a run takes the time of the records before it. In the join, a version from a source also replaces the following ones of its key that have its partition and a lower offset.

**Other attempts.** Rejected on paper: giving every later tombstone the highest emitted time would delete a key that is added again before a misdated time.

**Test.** `HeldVersionsTest.deletesAHeldVersion`, `deletesAKeyAtTheTimeOfALargeBatch` and `replacesAMisdatedVersionWithTheNextOneOfItsKey`.

**Cost.** One more binary search for each version.
