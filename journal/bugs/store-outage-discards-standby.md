# An outage of the store discarded a standby

**Found by** a review of the code at c5f77139.

**Symptom.** In the simulator, a region with a checkpoint log had no standby after the leader had failed three listings. A standby that had failed three rounds was never chosen again in that attempt, so the region kept one in its own zone.

**Cause.** A round that the leader could not start counted as the standby's failure, and the count had no expiry.

**Fix.** Such a round only suspends the short timeout. A worker's own failures can also be the store's, so they expire after 2 minutes.

**Test.** `StandbyTest.keepsItsStandbyWhileTheLeaderCannotListTheStore` and `returnsToAnotherZoneAfterTheFailuresOfAStandbyHaveEnded`.

**Cost.** If the only candidate in another zone always fails, the region lacks a prepared standby for three rounds in every 2 minutes.
