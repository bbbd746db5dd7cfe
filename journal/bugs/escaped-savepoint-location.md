# A linked savepoint with an escaped character in its URI had the wrong prefix

- **Found by** an independent test, by reading (a model).
- **Symptom.** For `s3://BUCKET/a%20b`, the prefix in the cluster's store kept `%20`, although the objects' names have a space.
- **Cause.** The prefix was cut from the URI's text.
- **Fix.** It is cut from the decoded path.
- **Test.** `SavepointLocationsTest.findsPrefixWithinStore`.
- **Cost.** None.
