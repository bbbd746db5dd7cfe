# A release upgrade resumed a job that had been stopped

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** An upsert job of 0.1.0 was stopped while its routing was being checked, and ran again 2 s later.
- **Cause.** `RoutingUpgrade` checked the state only before the planning, and an update resumes a stopped job.
- **Fix.** Its update is refused unless the job still runs when the halt begins.
  Each new leader marked the base of any running job as unaligned, and now does so only for format version 1.
- **Test.** `UpdatePlanningTest.leavesAJobStoppedWhileItsRoutingIsUpgraded` and `keepsAnAlignedBaseAlignedAcrossAnElection`.
- **Cost.** None.
