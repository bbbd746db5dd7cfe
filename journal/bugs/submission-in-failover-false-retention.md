# A job submitted during a broker's failover reported removed records

- **Found by** an independent test of recent fixes (a model). It was a regression of [an earlier fix](first-records-expire-undetected.md).
- **Symptom.** One of three brokers died just before `job submit`. The job kept restarting with "Retention or a deletion removed unread records", although nothing was removed after the submission.
- **Cause.** The planning asked each leader once for its start offsets, and assumed 0 without an answer.
- **Fix.** It retries with new metadata for 20 s. A longer outage remains the open case of the earlier fix.
- **Test.** `StartOffsetTest.fetchesTheStartOffsetFromTheNextLeaderAfterAFailover`.
- **Cost.** A submission waits for up to 20 s for each new source with an unavailable partition. Several such sources can exceed the planning's timeout of 60 s.
