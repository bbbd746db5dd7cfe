# An update of a healthy job stopped its output for 60 s, and was refused

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** Two regions followed growing files. `job update` found no cut, and blamed a region that was "stopped, failing or far behind".
- **Cause.** At its limits, `LimitedReader` no longer polled. The file reader answers a request for the partition count only in a poll, so the copies never reached the same time.
- **Fix.** It polls, and discards the records, while such a request is open.
- **Test.** `RegionHaltTest.reachesACutWithAReaderThatCountsPartitionsInItsPolls`
- **Cost.** A cut can read some records twice.
