# `skip-removed` removed an earlier `skip-record`

- **Found by** an independent test of operations (a model), in the code.
- **Symptom.** The job failed again on the skipped record.
- **Cause.** `PositionRepairs.movePosition` dropped the skipped offsets at each move.
- **Fix.** `skip-removed` stays in the same log, and keeps them. Other moves still drop them, since in a replaced log they would drop other records without an error.
- **Test.** `PositionRepairTest.keepsASkippedOffsetWhenItSkipsRemovedRecords`.
- **Cost.** None.
