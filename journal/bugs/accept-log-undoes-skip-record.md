# `accept-log` removed an earlier `skip-record`

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A record that the operator had dropped was published, and both repairs were shown as applied.
- **Cause.** `accept-log` was applied like a move to another log, which forgets the skipped offsets.
- **Fix.** It forgets only the identity of the log. Two related faults are fixed too: a task acknowledged a repaired position before any checkpoint covered it, and a repair that one copy of a source refused was shown without that refusal.
- **Test.** `UpdatePlanningTest.keepsASkippedRecordSkippedWhenItsLogIsAccepted`, `acknowledgesARepairedPositionOnlyAfterItsCommit` and `reportsTheRefusalOfOneCopy`
- **Cost.** None.
