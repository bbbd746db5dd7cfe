# A sink withholds closed windows while a join in another branch waits

- **Found by** an independent test of other jobs (a model).
- **Symptom.** A file sink took the union of readings, their temporal join and their windows. While one reading waited for its version, a closed window stayed unpublished in some runs. 0.2.0 has it too.
- **Cause.** The reading in the join holds its partition's frontier, so its copy on the direct branch waits in the sink's reorder buffer. That buffer held all later arrivals of the same key, and a sink with one shard has one key. The window's result was published only if it arrived before that copy.
- **Fix.** The results of windows and interval joins overtake records that wait for an offset. They keep their order among all records of the key that have no offset.
- **Rejected.** Releasing every record without an offset would let a timer's result overtake its function's earlier results. Recognizing a window's result by its stamp alone failed, since this job has no stamps.
- **Test.** `PartitionDelayTest.publishesWindowsWhileAnotherBranchOfAUnionWaits` and `OrderedOperatorTest.releasesWindowResultsBehindWaitingRecords`. The two tests after the latter check the order of timers' results.
- **Cost.** One further pass over the held records, if some have no offset. Results that a checkpoint restores into the buffer could be those of a removed function's timers, so they and their successors [still wait](waiting-join-record-delays-other-partitions.md). So do results that have passed a stateful function, and those of a consumer in log time order.
