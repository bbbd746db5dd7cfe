# Times before 1970 are late

**Found by** an independent test of the operators (a model).

**Symptom.** The rows from 1950 to 1969 of a file in time order were rejected as late.

**Cause.** Every log time was clamped to at least 0, which suits only a log's own timestamps, where a negative one means "none".

**Fix.** With `withBoundedDisorder`, the log time may be negative. The other kinds keep the clamp, which the grid job specifies.

**Test.** `CorrectInputTest.acceptsTimesBefore1970`.

**Cost.** None.
