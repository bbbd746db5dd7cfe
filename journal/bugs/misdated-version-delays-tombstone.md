# A misdated version delays the tombstone of another key

**Found by** an independent test of the changes to event time (a model), and again by a review of the first fix (a model).

**Symptom.** A refuted version was dated 10 days ahead, in the past. The tombstone behind it took effect at that date, so readings joined a deleted version.
After the first fix, a lead of 30 minutes in a young partition, or of 3 hours in an hourly one, still did that.

**Cause.** Since [a refuted record may follow an outage](ambiguous-time-jumps.md), it keeps its time. It also passed that on to the records without a time.
In a sparse partition the refuting record is a jump too. Its confirmation advanced the log time before the tombstone, which precedes it, was emitted.

**Fix.** A tombstone in a refuted run takes the highest time before it in its partition, without the jumps that the refuting record contradicts. A malformed record takes no such jump's time either.

**Other attempts.** The first fix covered only leads beyond four reporting intervals.

**Test.** `VersionRoutePropertyTest` and `HeldVersionsTest.deletesAKeyAtTheLogTimeAfterAMisdatedVersion`.

**Cost.** A tombstone without a time between a correct jump and a delayed record that refutes it takes effect at the old log time, as it does directly after that record.
A run of 1,000 held records needed [another fix](undecided-jump-delays-tombstones.md).
