# A decided move was never withdrawn

**Found by** a review of the code at c5f77139.

**Symptom.** In the simulator, a starvation of 1.5 s during an outage of the store caused a rollback a minute later. So did a bottleneck that ended during the move's preparation.

**Cause.** `PlacementController` kept its decision for the rest of the attempt.

**Fix.** A decision lapses 5 s after the last evaluation that has found a move of its kind. A worker that was excluded as slow stays excluded.

**Test.** `StandbyTest.keepsAWorkerWhoseStarvationEndedBeforeTheStoreAllowedAFence` and `OverloadSimulationTest.withdrawsAMoveWhoseBottleneckEndsDuringItsPreparation`.

**Cost.** A bottleneck that pauses for 5 s during a preparation must pay for its move again.
