# A diverted Kafka record lacks its headers and its timestamp

**Found by** independent testing of c5f77139.

**Symptom.** After `divert-record`, the store had only the key and the value of a committed record.

**Cause.** `RefusedRecords` predates headers and timestamps in sinks.

**Fix.** It decodes the record with Kafka's library, and adds `headers` and `timestamp` to the content.

**Test.** `RefusedRecordsTest`.

**Cost.** None.
