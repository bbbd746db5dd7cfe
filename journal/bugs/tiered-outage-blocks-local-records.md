# An outage of Kafka's remote tier blocks local records

- **Found by** independent testing of c5f77139.
- **Symptom.** A resumed job read none of 100 local records, and its status named a readable offset.
- **Cause.** A position is validated by fetching the offset before it, which was remote.
- **Failed attempt.** Accepting the position if the consumer group has reached it [skipped records of a restored log](tier-outage-hides-restored-log.md). No other evidence is on the broker's disk: topic ids and leader epochs repeat after a restore, and a lookup by time misses older timestamps.
- **Avoid it** with `accept-log`, which the status names with the fetched offset. A position without a batch to compare is valid if the leader's local log starts exactly there.
- **Test.** `RemoteStorageTest.resumesAtALocalRecordWhosePredecessorIsRemote`, an expected failure, and `resumesAtTheLocalStartOfAnAcceptedLog`.
- **Cost.** One request after a failed validation.
