# Two restores of one savepoint both passed the check of the sinks

- **Found by** a review of the code (a model), and confirmed in the simulator.
- **Symptom.** A second submission under another name was accepted while the first job had not committed. Each job could then claim some of the shards.
- **Cause.** A restored job claims its destinations only after its first commit, and the submission checked only those claims. Between clusters, the savepoint's record of a restore was read before the copy and written after it.
- **Fix.** `PendingRestores` refuses a restore while a submission or a running job continues the same job's output in the same destination. The savepoint's records are read again after the write of the new one.
- **Tests.** `SavepointSafetyTest.refusesARestoreWhileAnotherHasNotClaimedItsDestinations` and `refusesARestoreThatAnotherClusterRecordsDuringItsChecks`.
- **Cost.** One more listing per restore. Two clusters that write their records at the same moment can both be refused, and may try again.
