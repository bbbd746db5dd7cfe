# A delete horizon paces a backlog

- **Found by** independent testing of c5f77139.
- **Symptom.** A broadcast join read 3,200 old records of a compacted topic in 36 s, instead of 1 s.
- **Cause.** `FetchedBatches.getFirstTimestamp` returns the base timestamp, which is the delete horizon in a batch with that flag.
- **Fix.** Such a batch has no first timestamp, so it is opened at once, and only its later records can be deferred.
- **Test.** `ServerAnswerTest.takesNoDeleteHorizonForATimestamp`.
- **Cost.** If its first record is ahead of the versions, the batch waits in the join instead of the reader; not measured.
