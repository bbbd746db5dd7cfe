# An adoption was accepted while a cluster of 0.1.0 ran

- **Found by** an independent test (a model).
- **Symptom.** `--adopt-store` succeeded on the store of a running cluster of 0.1.0. Both led the job, and the old collector deleted the new attempt's base.
- **Cause.** The adoption challenged only registered coordinators, and 0.1.0 registers none.
- **Fix.** Without registrations, it watches the replicas' recorded log positions for 4 s. In 0.1.0 even an idle job commits every 400 ms, so they change while a job runs with a majority.
- **An idle cluster.** It leaves no trace in the store, so the adoption succeeded. When it then got a job, the new cluster's next leader took that over too, and its sinks stopped at output beyond its checkpoint (found by a developer, a model).
  The adoption now stores the names of the job records (`AdoptedRecords`), and a leader uses no other record of format version 1.
- **A stalled job.** One that commits nothing during those 4 s looks like that of a stopped cluster. When it continued, its collector deleted the new attempt's base.
  That collector parses every name under `pins/` before it deletes, so the adoption now writes a name there that it cannot parse. An ordinary pin would cover only one checkpoint, which is chosen later.
  An old leader deletes pins only after it has rewritten the job's record, which then needs another adoption. The sinks fence the old attempt once the new one has claimed them.
  With a paused worker of 0.1.0, the new job lost its base without this. With it, the output was exact, whether the old worker continued before or after the new job's first commit.
- **What remains.** If the old job publishes after the new leader has chosen its base and before the new attempt claims the sink, the new job stops with its state and names `reset-sink`, which repeats that output. A run with the destination down until the old worker continued showed this.
  A commit of 0.1.0 reads no object that could fence it, and a longer watch only moves the limit. Claiming the sinks before the choice of the base would keep a job from starting while one is down; that was not built.
  A stalled and a stopped cluster of 0.1.0 write the same, nothing, for any length of the watch. So its stop is [an assumption](../../docs/guarantees.md#assumptions).
- **Tests.** `StoreAdoptionTest.fencesTheCollectorOfTheFirstReleaseUntilTheJobEnds`, `MembershipTest.adoptsAStoreOfTheFirstReleaseOnlyWhileNoReplicaCommits` and `takesOverNoJobThatTheFirstReleaseStartsAfterAnAdoption`.
- **Cost.** 4 s in each adoption of a store that was once adopted from 0.1.0, one more object, and an empty one for each job.
