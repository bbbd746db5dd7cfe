# Live state expires after reset-time

**Found by** an independent test of the operators (a model).

**Symptom.** After a clock that was a year ahead and a reset, a deduplication forgot all new ids at each flush.

**Cause.** The repair rolls tasks back in place, and the store's removal time only rose.

**Fix.** A rollback resets the removal time, as a load from the store does.

**Test.** `ExpiryRollbackTest`.

**Cost.** Expired values are removed a few checkpoints later after a rollback.
