# A repair raised the offset base in only one copy of a shared source

- **Found by** a review of the repairs (a model), and reproduced in the simulator.
- **Symptom.** A region refused a `set-position`. Afterwards, one region accepted a record that the other rejected as late. If an update moved a join with waiting records to the refusing region, its sink never published them.
- **Cause.** The other copies had raised their offset bases. The shared decisions on time jumps and the retained records have offsets that include the base. A savepoint had the same effect if the repair was still pending in one region.
- **Fix.** The refusing copy raises its bases too: `RepairLog` replaces the repair by one that selects no copy. An assembled checkpoint gives each source the highest bases among the regions that contribute state.
  A restore compares the bases of the savepoint's copies. If they differ, `OffsetBaseFloors` gives each region a pending repair that raises them to the highest one. That rewrites no checkpoint, so it also works with channel state.
- **Rejected.** Checking the offset in every copy: they fetch the log's range at different times, and can still disagree.
- **Open.** A repair without `--partition` covers the partitions that a copy knows when it applies the repair. A partition that is added during a region's outage can thus get a base in only one copy.
  An attempt raised no base in a partition that the copy's checkpoint lacks. It passed the test below, but was not kept: a partition that only one copy has stored before a repair to `latest` would get unequal bases, and has equal ones now. A simulation of that order showed no wrong output. A complete fix needs the copies to agree on the repair's partition count.
  `rejectsTheSameRecordsOfAPartitionThatIsAddedWhileARepairIsPending` is an expected failure.
- **Test.** `OffsetBaseTest`
- **Cost.** A restore, and a move between regions, read the checkpoint indexes of a source's copies. Not measured. After a refused `set-position` of a shared source, or a restore with unequal bases, operators can move between regions only after the next checkpoint.
