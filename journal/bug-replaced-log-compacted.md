# A replaced Kafka log was missed after compaction

**Found by** an independent test of the Kafka connector (a model). It was a limit in the journal.

**Symptom.** Kafka was restored from a backup and written again, and compaction removed the batch before the job's position. The job continued, and never read 49 records.

**Cause.** That batch was the only evidence, since topic ids and leader epochs repeat after a restore.

**Fix.** If the batch is gone, `PositionValidator` looks for a surviving one that the job cannot have read: one inside the offsets of the removed batch, or one whose timestamp is above all that the job has read.
The position's identity stores that bound, so the second check is one lookup in the time index.

A replacement passes only if each surviving record before the position lies before the last batch that was read, and is dated no later than a record that was. Telling that from the original would take a digest of every record.

**Test.** `CompactedLogTest`.

**Cost.** Two more numbers in each partition's identity; an identity without them still opens. Two requests at a restore whose last batch is compacted.
Replicas compact separately, so a record that is dated ahead and survives only on a new leader can cause a false error, which `accept-log` clears without a loss.
