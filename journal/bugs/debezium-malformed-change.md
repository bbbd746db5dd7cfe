# A join keeps the former row after a change that does not fit its type

**Found by** independent testing of c5f77139.

**Symptom.** An `UPDATE` of a price also set a required column to `NULL`. A job that consumed its rejects went on with the former price.

**Cause.** The event was a reject, although it shows that the former row no longer holds. So was a deletion whose key did not fit.

**Fix.** Both fail the job with its state, like [a placeholder](debezium-incomplete-change.md). An update with a fitting row type then continues exactly. Deleting the key instead would report a row as absent that exists. A value that is no change event stays a reject.

**Test.** `DebeziumJsonTest.failsAtAChangeWhoseRowDoesNotFit` and `RepeatedChangeTest.failsAtADeletionWhoseKeyDoesNotFit`.

**Cost.** Such a job stops until an operator acts. The key of a deletion is decoded twice.
