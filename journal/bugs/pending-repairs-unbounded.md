# Pending repairs could outgrow a job's record

- **Found by** a review of [the fix for discarded repairs](pending-repairs-discarded.md) (a model), and confirmed in a unit test only.
- **Symptom.** A stopped or failing job accepted any number of repairs, although its record has at most 12 MiB. Each status took time that was quadratic in their number.
- **Cause.** Nothing limited the pending repairs, and `RepairLog` searched all entries for each.
- **Fix.** A region refuses a repair while it has 10,000 pending ones, which take under 3 MiB. The search uses a set.
- **Test.** `RepairLogTest.refusesARepairBeforeTheRecordExceedsItsLimit`.
- **Cost.** The job must apply those before it takes more.
