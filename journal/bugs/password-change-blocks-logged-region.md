# A new Kafka password or address blocks a logged region

- **Found by** independent testing of c5f77139.
- **Symptom.** `job update` with the new password was refused with "cannot copy the tail of the checkpoint log". The region stayed fenced, and accepted only a cancellation.
- **Cause.** The leader opened the log only with the parameters of the attempt that it was replacing.
- **Fix.** It tries the update's parameters first, and then the attempt's. The binding in the store names the log's id, so other settings cannot substitute another log. The region remembers the parameters of a refused update, so that `reset-sink` can follow if they show that the log is lost.
- **Test.** `CheckpointLogSimulationTest.readsTheLogWithThePasswordOfAnUpdate` and `acceptsAResetOfALostLogThatOnlyThePasswordOfAnUpdateReaches`.
- **Cost.** An update that moves the log to another cluster first looks for it there.
