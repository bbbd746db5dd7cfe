# reset-time skips results without a partition

**Found by** an independent test of the operators (a model).

**Symptom.** Misdated window results waited in a temporal join for next year, and the repair did not release them.

**Cause.** A reset matched records by their partition, which results of windows, timers and interval joins lack.

**Fix.** Such a record is lowered by the resets of all sources before its port: in a join's records and versions, a sorter and a reorder buffer. Of the versions that move to one time, the latest wins.

**Test.** `ResetStateTest.releasesMisdatedWindowResultsFromATemporalJoin`.

**Cost.** None.
