# A restart loses the clock of a shared source

**Found by** an independent test of the changes to event time (a model).

**Symptom.** A run had a heartbeat, a version ahead of it, and a second heartbeat. After a restart of one region, the regions gave that version different times.

**Cause.** The confirmation of the heartbeat refuted the version by the clock of the previous record, which checkpoints lack.

**Fix.** Each step that can refute a jump sets the clock: from its own stored decision, or at the end of a partition from the run.

**Test.** `TimeJumpFilterTest.judgesARunByTheClockOfItsConfirmation`.

**Cost.** None.
