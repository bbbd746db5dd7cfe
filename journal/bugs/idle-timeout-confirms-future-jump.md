# A jump is confirmed without evidence

**Found by** an independent test (a model).

**Symptom.** An idle timeout confirmed a jump that was still 5 minutes ahead of the wall clock, and all punctual records were late. So did three lower records that confirmed the pause before a misdated one.

**Cause.** The idle time took the path of a trusted record, which admits one more step. A confirmed pause raised the jump limit before the rest of its run was judged again.

**Fix.** An idle time confirms only the jumps that it has reached. An entry that a later one of its run contradicts stays a jump.

**Test.** `IdlePartitionTest.confirmsNoJumpAheadOfTheIdleTime` and `CorrectInputTest.refutesAMisdatedRecordThatEndsAPause`.

**Cost.** None.
