# An outage of Kafka's remote tier blocks local records

- **Found by** independent testing of c5f77139.
- **Symptom.** A resumed job read none of 100 local records, and its status named a readable offset.
- **Cause.** A position is validated by fetching the offset before it, which was remote.
- **Fix.** If that fetch fails or is withheld, the position is valid if the leader's local log starts exactly there, and the consumer group has reached it. The group is the evidence that also replaces a compacted batch, and the next fetch still has the topic id and the leader epoch. An error names the fetched offset.
- **Rejected.** Continuing without the group's offset: a log that was restored from a backup and written again would pass if a segment began at the position. Such a job waits for the tier.
- **Test.** `RemoteStorageTest.resumesAtALocalRecordWhosePredecessorIsRemote` and `waitsForTheRemotePredecessorWithoutOtherEvidence`.
- **Cost.** Up to three requests after a failed validation, and none otherwise.
