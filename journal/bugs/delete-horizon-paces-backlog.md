# A delete horizon paces a backlog

- **Found by** independent testing of c5f77139.
- **Symptom.** A broadcast join read 3,200 old records of a compacted topic in 36 s, instead of 1 s.
- **Cause.** `FetchedBatches.getFirstTimestamp` returns the base timestamp, which is the delete horizon in a batch with that flag.
- **Open.** No fix has been tried.
- **Test.** `ServerAnswerTest`, an expected failure.
