# After an update, a running count reached a keyed sink out of emission order

- **Found by** an independent test of the core (a model).
- **Symptom.** Counts such as 1, 2, 6, 7, 3 for the records that had waited during an update. It added a stateful function behind a temporal join, or removed the join that a function sent versions to.
- **Cause.** Those records had no stamp, and `InputStamper` gave their results none. The sink then restored only each partition's offset order.
  The author of the fix found a third trigger: results of the formerly sorted function that waited in another join kept their stamps, and so followed its later results.
- **Fix.** Such records get provisional stamps, which precede all regular ones: by log time if a sorter would have ordered them, and otherwise by offset. Their results get child stamps.
  A reorder buffer waits until all have arrived, sorts them by stamp, and then still restores the offset order, since provisional stamps of the two kinds need not agree with it.
  If results waited in a join while their job used no stamps, no checkpoint has their emission order between partitions: the counts were 1, 3, 4, 2. The plan now marks such a join, and `UnstampedJoin` refuses a consumer that needs that order while records wait in it. The update succeeds once the versions have passed them, or with `--allow-partial-results`.
- **Rejected.** Stamps in every job with a stateful function before a join: that function would [wait for its slowest channel](delayed-channel-slows-job.md) without a consumer of the order, and stored records would still lack them.
- **Open.** The plans of 0.1.0 and 0.2.0 show neither that mark nor the use of stamps. Without the job's JAR, a refusal would thus also cover unchanged jobs. Restoring the unchanged graph and then updating it is checked. `refusesThatSinkInASavepointOfAnEarlierRelease` is an expected failure.
- **Earlier releases.** Their plans list no sorters, but they cannot have the third trigger: 0.1.0 has no sorter, and 0.2.0 sorts only a function whose results are all versions.
- **Cost.** One more sort of those records, and up to 58 bytes for each.
- **Test.** `UnstampedRecordsUpdateTest`. 18 of its 24 cases fail without the fix.
- **Closed** by [the rule for missing evidence](../update-evidence.md): the previous code shows the missing stamps, and `WaitingRecordCheck` refuses the consumer.
