# The printed `reset-time` command gives correct records a wrong version

**Found by** an independent review of the [diagnosis of misdated records](misdated-record-blocks-ordered-output.md) (a model). No release printed the command.

**Symptom.** An operator ran the command from `job status` 10 s later. The correct orders that waited in the join were committed without a price.
The status also named a correct record of a partition with one record in 15 minutes, after one delayed record.

**Cause.** The command had the partition's log time at the report as `--time`. The repair moves every later waiting record to that time, whose versions may be pruned.
The leader applied a limit of 5 minutes whatever the partition's reporting interval.

**Fix.** No printed time stays valid, so the command names the record with `--offset`. Temporal joins move only that record, to its partition's log time in the restored checkpoint. No watermark falls.
A partition reports the lead that its reporting interval explains, and a record within it is not named.
A correct record beyond that lead, with only a delayed record behind it, still [looks misdated](misdated-record-blocks-ordered-output.md) until the partition advances. The message gives its time, and the operator decides.

**Test.** `AlertRuleSimulationTest.keepsTheVersionsOfRecordsThatArriveAfterTheRepairWasPrinted` and `reportsNoStallForSparseRecordsBeforeADelayedOne`.

**Cost.** Each misdated record needs its own command. Partition reports have a further field. Speed was not measured.
