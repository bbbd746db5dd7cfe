# Release 0.2.0 ran on an upgraded store

- **Found by** an independent test of the operator's tools (a model).
- **How it showed.** After an upgrade in place, the nodes of 0.2.0 were started again. They resumed a job whose window join had a hot key, and published 7,712 of 20,000 rows and two invented values, without an error.
- **Cause.** Only the version of the state manifests had risen, and a job writes one only at a flush. 0.2.0 decoded the deltas' new references as records, and ignored the new sections of the task metadata.
- **Fix.** Control records have version 3, which covers job records, savepoints and the coordinators' log. A coordinator rewrites its registration at each start, and 0.2.0 reads that before its first write. 0.1.0 refuses the log's witness.
- **Rejected.** Rewriting `coordinator/cluster` changes its bytes and inode, so nodes that have already started would take the store for another cluster's or for a copy.
- **What remains.** `store adopt` of 0.2.0 reads no record, so it assigns a new identity. Its coordinators then run no job, since they refuse the jobs' records, and this release continues the jobs.
- **Tests.** `MembershipTest.raisesFormatVersionOfRegistrationAndKeepsIdentityObject` and `StoredFormatTest.writesJobRecordAndSavepointInVersionThatEarlierReleasesRefuse`.
- **Cost.** One write at each start of a coordinator. The first start of this release ends the way back, even for jobs that use no new format.
