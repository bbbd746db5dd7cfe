# An added partition of a shared source is not read without a majority

**Found by** a review of the journal's limits (a model).

**Symptom.** A partition that appears during a coordinator outage stays unread and holds the watermark until the outage ends. Nothing is lost, and nothing could be published earlier.

**Cause.** The regions must reject the same records, so they agree on the partition's start time through committed checkpoints.

**Status.** Open. With a start time for each region, the simulator fails (`regions.md`). Reading with a tentative time would need a rollback whenever the agreed one is higher, while a new leader must adopt a job without one. Reading only the records ahead of all copies needs a channel between regions, which was not built.

**Test.** `PartitionDelayTest.readsAnAddedPartitionOfASharedSourceWithoutAMajority`, expected to fail.

The store, in which the copies [decide time jumps](shared-source-single-heartbeat.md), does not suffice here. Any copy may decide a jump, but a start time must be at least the time of every copy.
A replaced attempt can write a proposal below the time that its successor has committed, and only the coordinator knows which attempt is current. Fencing attempts in the store would cost a write for each source task and attempt, and was not built.
