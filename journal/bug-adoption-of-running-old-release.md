# An adoption was accepted while a cluster of 0.1.0 ran

- **Found by** an independent test (a model).
- **Symptom.** `--adopt-store` succeeded on the store of a running cluster of 0.1.0. Both led the job, and the old collector deleted the new attempt's base.
- **Cause.** The adoption challenged only registered coordinators, and 0.1.0 registers none.
- **Fix.** Without registrations, it watches the replicas' recorded log positions for 4 s. In 0.1.0 even an idle job commits every 400 ms, so they change while a job runs with a majority.
- **An idle cluster.** It leaves no trace in the store, so the adoption succeeded. When it then got a job, the new cluster's next leader took that over too, and its sinks stopped at output beyond its checkpoint (found by a developer, a model).
  The adoption now stores the names of the job records (`AdoptedRecords`), and a leader uses no other record of format version 1.
- **What remains.** A job that commits nothing during those 4 s looks like that of a stopped cluster. With a paused worker and with a blocked function, the old job later continued, and its collector deleted the new attempt's base.
  Version 3 of the control records stops 0.1.0 only at its next election or transition, and a commit reads no object that could fence it. With its coordinator paused too, the old cluster had no leader afterwards, and the output was exact.
  A longer watch only moves the limit. The old collector honors pins, but the old job could still publish beyond a pinned base; that was not built.
  `StoreAdoptionTest.refusesAdoptionWhileAJobOfTheFirstReleaseIsStalled` is an expected failure.
- **Tests.** `MembershipTest.adoptsAStoreOfTheFirstReleaseOnlyWhileNoReplicaCommits` and `takesOverNoJobThatTheFirstReleaseStartsAfterAnAdoption`.
- **Cost.** 4 s in each adoption of a store that was once adopted from 0.1.0, and one more object.
