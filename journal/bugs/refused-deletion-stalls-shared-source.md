# A refused deletion stalls a shared source

**Found by** an independent test of the changes to event time (a model).

**Symptom.** While the store refused deletions, a source that regions share stopped reading a partition after its 65th decision on a time jump.

**Cause.** The deletion of old [decisions](shared-source-single-heartbeat.md) failed the call that returned the new one.

**Fix.** A failed deletion is left to the next decision.

**Test.** `JumpDecisionLogTest.decidesWhileTheStoreRefusesDeletions`.

**Cost.** The decisions accumulate until the store permits deletions.
