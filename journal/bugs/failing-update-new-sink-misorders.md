# A sink that a failing job's update adds gets results out of order

- **Found by** independent testing of c5f77139.
- **Symptom.** The update that corrected a failing job also added the first keyed sink behind a stateful function and a further shuffle. Over 200 of 500 accounts got their totals in another order, and some ended on a stale one.
- **Cause.** A failing job's checkpoint has records in its channels, and without a consumer of the order those results have no stamps. `WaitingRecordCheck` knew that only of results in a join or a `mapAsync`.
- **Fix.** Any vertex behind a stateful operator that gains stamps is checked, from the connections that plans of 0.4.0 already have. The update is refused if its checkpoint is not aligned, and succeeds once the corrected job runs.
- **Test.** `UnstampedRecordsUpdateTest.refusesAKeyedSinkWhileResultsMayBeInTheChannelsOfAFailingJob`.
- **Cost.** Such a correction takes two updates, even if the channels happen to be empty.
