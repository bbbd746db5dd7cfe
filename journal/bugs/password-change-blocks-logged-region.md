# A new Kafka password or address blocks a logged region

- **Found by** independent testing of c5f77139.
- **Symptom.** `job update` with the new password was refused with "cannot copy the tail of the checkpoint log". The region stayed fenced, and accepted only a cancellation.
- **Cause.** The leader opened the log only with the parameters of the attempt that it was replacing.
- **Fix.** It tries the attempt's parameters, and then the update's. The binding in the store names the log's id, so other settings cannot substitute another log. The region remembers the parameters of a refused update, so that `reset-sink` can follow if they show that the log is lost.
- **Test.** `CheckpointLogSimulationTest.readsTheLogWithThePasswordOfAnUpdate` and `acceptsAResetOfALostLogThatOnlyThePasswordOfAnUpdateReaches`.
- **Cost.** An obsolete address that does not answer delays the update by Kafka's timeout for each read.
