# An adoption was accepted while a cluster of 0.1.0 ran

- **Found by** an independent test (a model).
- **Symptom.** `--adopt-store` succeeded on the store of a running cluster of 0.1.0. Both led the job, and the old collector deleted the new attempt's base.
- **Cause.** The adoption challenged only registered coordinators, and 0.1.0 registers none.
- **Fix.** Without registrations, it watches the replicas' recorded log positions for 4 s. In 0.1.0 even an idle job commits every 400 ms, so they change while a job runs with a majority.
- **What no fix can cover.** A cluster of 0.1.0 that commits nothing leaves no trace in the store, and reads no object that could fence it.
- **Test.** `MembershipTest.adoptsAStoreOfTheFirstReleaseOnlyWhileNoReplicaCommits`.
- **Cost.** 4 s in the adoption of such a store.
