# A job hung while the leader did not hear one of its workers

- **Found by** an independent test of recorded histories (a model).
- **Symptom.** A worker other than the root was cut off from the leader alone, and then lost the store or had a failed task. Nothing committed, no task moved, and the cause named no worker.
- **Cause.** A silent member was a loss only if a peer had lost it too. Failures and store probes travel only between the worker and the leader.
- **Fix.** While the job commits nothing, a silent member is the stall cause, and is replaced under the rule for a silent root. If the job commits, that happens 2 minutes later, since no status could show a stalled source or sink on that worker.
- **Test.** `FaultDetectionTest.leavesAnUnheardMemberOnceTheJobStalls`.
- **Cost.** A healthy job rolls back once if such a cut lasts for more than 130 s. The exception of an unheard task is only in its worker's log, unless it repeats elsewhere.
