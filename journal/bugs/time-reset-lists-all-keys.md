# A reset of time holds all affected keys of a join

- **Found by** reading the code of c5f77139. It was not run until a worker ended.
- **Symptom.** After `reset-time`, a temporal join's restore needed heap for each key with a version beyond that time, without a limit.
- **Cause.** A write ends a cursor, so `VersionTable` first collected all keys.
- **Fix.** It takes them in batches of 256 KiB, and opens a cursor for each.
- **Test.** `VersionHistoryTest.updatesTheMatchingKeysInBatches`.
- **Cost.** One more cursor for each batch.
