# A moved join sorts its waiting records on the heap

**Found by** a review of the journal's limits (a model).

**Symptom.** An update between `joinTemporal` and `joinBroadcast` needed heap for all waiting records of a task.

**Cause.** `JoinRelocation` sorted them by offset in memory.

**Fix.** It uses the external merge sort of the reorder buffers, and spills the result.

**Test.** `JoinRelocationTest`.

**Cost.** The records are written to the local disk twice.
