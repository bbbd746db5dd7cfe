# A replaced Kafka log was missed after compaction

**Found by** an independent test of the Kafka connector (a model). It was a limit in the journal.

**Symptom.** Kafka was restored from a backup and written again, and compaction removed the batch before the job's position. The job continued, and never read 49 records.

**Cause.** That batch was the only evidence, since topic ids and leader epochs repeat after a restore.

**Fix.** If the batch is gone, `PositionValidator` looks for a surviving one that the job cannot have read: one inside the offsets of the removed batch, or one whose timestamp is above all that the job has read.
The position's identity stores that bound, so the second check is one lookup in the time index.

That missed a replacement whose records are dated no later than one that was read, as with event times as timestamps, or after one misdated record.
No identity of a bounded size closes this gap: compaction can leave any single record, so the identity would have to tell each from any other, which takes at least a bit for each record.

So the remaining evidence is kept in Kafka. A backup of the cluster includes the consumer group, whose offset is then at most the point where the two logs part.
The job has therefore read each batch before that offset, and the rest of its leader epoch, since a restored log continues in a new one. If another one precedes the position, Weir cannot know, and the job stops. The error names `accept-log`, and `set-position` at that batch.
A position is committed only after its validation, or a failed attempt would give the next one its evidence. The identity names the group, for a savepoint that continues under another name.

This assumes that the group is restored from no later time than the log, or [to a lower offset than the checkpoint knows](restored-group-overwritten.md), that no other job of the same name has read the restored log since, and that no reader stays paused from the restore until the compaction. Otherwise only the first two checks apply.

**Rejected.** The signatures of the last few batches would enlarge every checkpoint, and say nothing about a key that was written once, long ago.

**Failed attempt.** Ignoring the group's offset, and refusing any surviving batch before the position, detects the log whose group was not restored. It also stopped the 10 cases of `CompactedLogTest` that must continue in an intact log:
each restart after the last record's key was written again would need `accept-log`. The join's comparison of keys does not apply, since a filter or a reject also leaves a key in the log that the job lacks.

**Test.** `CompactedLogTest`, with that case as an expected failure. What remains is [an assumption](../../docs/guarantees.md#assumptions): only a comparison of the whole topic with all read records would detect it.

**Cost.** Two more numbers and the group's name in each partition's identity; an identity without them still opens. Up to seven requests at a restore whose last batch is compacted.
Such a restore needs `accept-log` if the group's offset has expired, by default after 7 days, or if it lags across a change of the leader.
Replicas compact separately, so a record that is dated ahead and survives only on a new leader can cause a false error, which `accept-log` clears without a loss.
