# A misdated pair stops the output of a temporal join

**Found by** an independent test of the operators (a model).

**Symptom.** One result of an interval join, dated 10 years ahead, waited in a temporal join and held back all keys.

**Cause.** The source held no jumps for a join behind an interval join, and a pair's log time was its timestamp.

**Fix.** Such a source holds jumps. The interval join stores the log time of a refuted record behind its value, and gives the pair that time. A source whose record type checkpoints cannot store is not refused, since it ran before: it holds nothing, and `reset-time` now releases its misdated pairs.

**Test.** `JoinProgressTest.joinsAMisdatedPairAtTheLogTimeOfItsPartition`.

**Cost.** The source's other consumers also wait for the decision on a jump.
