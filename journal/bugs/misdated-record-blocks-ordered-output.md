# A record with a wrong year blocks ordered output

**Found by** an independent review of the [fix for long outages](ambiguous-time-jumps.md) (a model).

**Symptom.** One of 200 records in a backlog was dated a year ahead, but in the past. A keyed sink behind a temporal join published only the 51 rows before it. `job status` named neither the record nor a repair.
`reset-time` released the rest only with `--time` at the partition's log time. Release 0.2.0 published all rows.

**Cause.** A refuted record keeps its time, and waits in the join for the versions of that time. The sink keeps the partition's order.

**Fix of the diagnosis.** The source does not know whether the record still waits, and the join does not know its partition's log time, so the leader compares their reports.
A join before ordered output reports its waiting record with the highest log time, once that has waited for 10 s (`JoinWaitReporter`).
If it is more than 5 minutes ahead of both the versions and its own partition, the job is stalled. The cause in `job status`, the API and the metrics has the record's position and the `reset-time` command.
A record with an accepted time is never ahead of its partition, so versions that merely lag raise no stall.
`AlertRuleSimulationTest.namesAMisdatedRecordThatBlocksOrderedOutputAndItsRepair` runs the printed command. `reportsNoStallForCorrectRecordsFarAheadOfTheirVersions` is its control.

**Cost.** Task reports have a further field. A join scans each chunk of waiting records once more. Speed was not measured.

**Open: the output still waits.** The same log results from a correct record after an outage and a delayed buffer behind it. Publishing the successors needs the record's result first, and a result before its versions have arrived is wrong in that case.
A limit of 30 days for the outage was tried, and gave such wrong results. The wait loses nothing, so it stays.
The record is not named after the end of a bounded partition, which reports no log time then, or while a correct record waits in the same join for a still later time.
Nor is the result of an interval join named, since it has no partition.

**Test.** `HeldVersionsTest.publishesTheSuccessorsOfARecordWithAWrongYear` is expected to fail. `keepsTheTimeOfAVersionBetweenAnOutageAndALateRecord` fails with the limit.

**Closed** by [own time or reject](../own-time-or-reject.md): a refuted record that its reporting interval does not explain is a `FUTURE` reject. The diagnosis stays for those that it explains, and for stored ones.
