# A repair raised the offset base in only one copy of a shared source

- **Found by** a review of the repairs (a model), and reproduced in the simulator.
- **Symptom.** A region refused a `set-position`. Afterwards, one region accepted a record that the other rejected as late. If an update moved a join with waiting records to the refusing region, its sink never published them.
- **Cause.** The other copies had raised their offset bases. The shared decisions on time jumps and the retained records have offsets that include the base. A savepoint had the same effect if the repair was still pending in one region.
- **Fix.** The refusing copy raises its bases too: `RepairLog` replaces the repair by one that selects no copy. An assembled checkpoint gives each source the highest bases among the regions that contribute state.
- **Failed attempt.** A restore raised unequal bases with a pending repair, and a copy that refused a repair of all copies raised its bases too. That passed three of the expected failures.
  An independent review (a model) showed that a raised base hides the earlier decisions from a lagging copy. A mistyped offset that all copies refused, or a repair of another partition, then gave wrong output. The attempt was withdrawn.
- **Rejected.** Checking the offset in every copy: they fetch the log's range at different times, and can still disagree.
- **Open.** A savepoint has no pending repairs, so its restore keeps unequal bases. So do copies of which only one refuses a repair without a region.
  A repair of one copy raises the bases of all, and a lagging one then misses the decisions under its former base. It would have to follow those too; that was not attempted.
  A repair without `--partition` covers the partitions that a copy knows when it applies the repair. A partition that is added during a region's outage can thus get a base in only one copy.
  An attempt raised no base in a partition that the copy's checkpoint lacks. It passed the test below, but was not kept: a partition that only one copy has stored before a repair to `latest` would get unequal bases, and has equal ones now. A simulation of that order showed no wrong output. A complete fix needs the copies to agree on the repair's partition count.
  Each of these cases has an expected failure.
- **Test.** `OffsetBaseTest`
- **Cost.** A move between regions reads the checkpoint indexes of a source's other copies. Not measured.

**Closed** by [own time or reject](../own-time-or-reject.md): the copies decide jumps from the log alone, so no decision depends on an offset base.
