# Records below the size limit end workers

- **Found by** independent testing of c5f77139.
- **Symptom.** Eight records of 60 MB through a stateful function and a keyed sink ended a default worker.
- **Cause.** No budget covers the copies that stamping and `MergeBuffer` make of a record.
- **Open.** No fix has been tried.
- **Test.** `HeapLimitTest`, an expected failure.
