# An outage of the remote tier hid a restored log

- **Found by** independent testing of 98dabe68. No release had it.
- **Symptom.** Kafka returned to a backup without the job's group, and was written again up to the job's position, where its local log then began. The job resumed while the remote tier was down, and skipped 5 unread records without an error.
- **Cause.** The group's offset replaced the comparison of the remote batch, which extended [a limit of compacted logs](replaced-log-compacted.md) to tiered ones.
- **Fix.** Only a position without a stored batch is accepted without that comparison.
- **Test.** `RemoteStorageTest.waitsAtTheLocalStartAndNamesTheRepair`.
- **Cost.** [An intact log waits too](tiered-outage-blocks-local-records.md), as in 0.4.0, unless the operator runs `accept-log`.
