# Delayed versions fill the store

**Found by** an independent test of the operators (a model).

**Symptom.** With versions one hour behind the records, the store grew quadratically, to 3.6 GB in 3 minutes for 10 MB of waiting records.

**Cause.** Each advance of the versions sealed the few newest records as a chunk. Each checkpoint listed all chunks, and each chunk kept its checkpoint's object.

**Fix.** `WaitingRecords` filters its tail in place and seals it only when it is full. Small remainders, also restored ones, merge with their predecessor.

**Test.** `WaitingRecordsTest`.

**Cost.** Each advance of the versions copies the tail, at most 256 KiB.
