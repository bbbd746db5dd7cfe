# A restart during the first read of a large table stopped its join

- **Found by** independent testing of [the limit on compared offsets](large-table-stops-after-gap.md).
- **Symptom.** A job was stopped and resumed, or lost a worker, after three quarters of a compacted topic of 2.4 million scattered keys. It then failed at the first lookup of an old key, although the log had not changed. Release 0.4.0 was exact. With all keys in one of 16 partitions, 300,000 sufficed.
- **Cause.** A second read proves that the log has all fetched records by their count, which only the reader had. After a restart, the source had to send all earlier offsets to the join, and they exceeded the limit.
- **Fix.** Each report of a gap has the count and the broker, and the source stores them with the open gap. The next reader continues that count. If the second read finds fewer records, it tries the count of its own fetches, as before.
- **Test.** `GapDetectorTest.confirmsTheRecordsOfEarlierReadersExactlyIfTheLogHasThem`.
- **Cost.** Five numbers for each open gap, and one more read of the partition if the cleaner has run in between. The resumed job had its result as soon as that of 0.4.0, within 2 s, in one run each on a shared machine.
