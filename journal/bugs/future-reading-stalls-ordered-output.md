# A reading from the near future stalls ordered output

**Found by** an independent test of the changes to event time (a model).

**Symptom.** In live input, one refuted reading was dated 4 minutes ahead. All ordered output behind the temporal join waited until that time.

**Cause.** [A refuted record](ambiguous-time-jumps.md) kept its time up to the jump limit beyond the wall clock, although no outage explains a time in the future.

**Fix.** The limit is 5 s beyond the wall clock.

**Test.** `HeldVersionsTest.joinsARecordFromTheNearFutureAtTheLogTime`.

**Cost.** After an outage, a refuted record of a producer whose clock is more than 5 s fast is joined at the log time.
