# A refused operation leaves a logged region fenced

- **Found by** independent testing of c5f77139.
- **Symptom.** After a refused `job update` in an outage of the store, the region published nothing until the store returned. In the simulator, so did a stop or an update while the leader could not read the log. By the code, a stop just after the deletion of the topic could also advise `reset-sink`, although the workers had the state.
- **Cause.** Only moves and restarts probed the store before their fence, and nothing probed the log. A fence cannot be undone without a recovery, which needs both.
- **Fix.** `RecoveryProbe` precedes the fence of a request too, and for a running attempt it also checks the log. A request is refused after 1 s of failed probes, and the attempt continues. A failed probe of the log lets a coordinator that reaches it take over, as a fenced region does. An outage that begins between the probe and the recovery still stops the region.
- **Test.** `CheckpointLogSimulationTest.continuesAfterARequestThatAnOutageOfTheStoreRefuses` and `continuesAfterARequestWithAnObsoletePassword`. `stopsARunningRegionWhoseLogWasJustDeleted` and `handsOverIfARequestNeedsALogThatOnlyTheLeaderLacks` also pass without the fix, and guard what it must keep.
- **Cost.** An operation halts a logged region for one more PUT, listing and query of the topic's offsets. It was not timed.
