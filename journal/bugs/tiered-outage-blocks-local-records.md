# An outage of Kafka's remote tier blocks local records

- **Found by** independent testing of c5f77139.
- **Symptom.** A resumed job read none of 100 local records, and its status named a readable offset.
- **Cause.** A position is validated by fetching the offset before it, which was remote.
- **Open.** No fix has been tried.
- **Test.** `RemoteStorageTest`, an expected failure.
