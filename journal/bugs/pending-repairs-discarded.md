# Pending repairs beyond 100 are discarded

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A stopped job accepted `set-position` for 128 partitions. After its resumption, the first 28 continued at their old offsets.

**Cause.** `RepairLog` evicted its oldest entry even if it was pending, and dropped each repair without an entry.

**Fix.** It evicts only applied and refused entries.

**Cost.** The job's record and status grow with each pending repair.

**Test.** `RepairLogTest.evictsOnlyEndedRepairs`.
