# A repair raised the offset base in only one copy of a shared source

- **Found by** a review of the repairs (a model), and reproduced in the simulator.
- **Symptom.** A region refused `set-position --operator REGION/ID`. Afterwards, one region accepted a record that the other rejected as late. If an update moved a join with waiting records to the refusing region, its sink never published them.
- **Cause.** The other copies had raised their offset bases. The shared decisions on time jumps and the retained records have offsets that include the base. A savepoint had the same effect if the repair was still pending in one region.
- **Fix.** The refusing copy raises its bases too: `RepairLog` replaces the repair by one that selects no copy. An assembled checkpoint gives each source the highest bases among the regions that contribute state.
- **Rejected.** Checking the offset in every copy: they fetch the log's range at different times, and can still disagree.
- **Open.** A savepoint has no pending repairs, so its restore keeps unequal bases, and the copies can decide a time jump differently. So can those of which only one refuses a `set-position` without a region. Equalizing them needs a rewritten checkpoint, which the assembler cannot produce with channel state. That was not attempted.
  `rejectsTheSameRecordsAfterASavepointThatLacksTheRepairOfOneCopy` is an expected failure.
- **Test.** `OffsetBaseTest`
- **Cost.** A move between regions reads the checkpoint indexes of a source's other copies. Not measured.
