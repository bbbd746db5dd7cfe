# A record with a wrong year blocks ordered output

**Found by** an independent review of the [fix for long outages](bug-ambiguous-time-jumps.md) (a model).

**Symptom.** One of 200 records in a backlog was dated a year ahead, but in the past. A keyed sink behind a temporal join published only the 51 rows before it. `job status` named neither the record nor a repair.
`reset-time` released the rest only with `--time` at the partition's log time. Release 0.2.0 published all rows.

**Cause.** A refuted record keeps its time, and waits in the join for the versions of that time. The sink keeps the partition's order.

**Open.** The same log results from a correct record after an outage and a delayed buffer behind it. Publishing the successors needs the record's result first, and a result before its versions have arrived is wrong in that case.
A limit of 30 days for the outage was tried, and gave such wrong results. The wait loses nothing, so it stays.
The missing diagnosis has had no attempt. The source cannot report a stall, since it does not know whether the record still waits. The manual now gives the `--time` that the repair needs.

**Test.** `HeldVersionsTest.publishesTheSuccessorsOfARecordWithAWrongYear` is expected to fail. `keepsTheTimeOfAVersionBetweenAnOutageAndALateRecord` fails with the limit.
