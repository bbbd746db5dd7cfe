# A delete horizon paces a backlog

- **Found by** independent testing of c5f77139.
- **Symptom.** A broadcast join read 3,200 old records of a compacted topic in 36 s, instead of 1 s.
- **Cause.** `FetchedBatches.getFirstTimestamp` returns the base timestamp, which is the delete horizon in a batch with that flag.
- **Fix.** Such a batch has no first timestamp, so its records decide whether they are deferred.
- **Test.** `ServerAnswerTest.takesNoDeleteHorizonForATimestamp`.
- **Cost.** The first record of such a batch is decoded before it can be deferred; not measured.
