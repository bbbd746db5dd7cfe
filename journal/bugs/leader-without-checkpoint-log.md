# A leader that alone could not reach a checkpoint log kept leading

- **Found by** a review of the code (a model), and confirmed in the simulator.
- **Symptom.** A region's worker ended, and the region never recovered although both followers reached its log.
- **Cause.** Only the leader reads the log for a recovery, and the handover considered only the store and the workers.
- **Fix.** The leader probes the log of each region that is being recovered, and reports those that fail. A follower that reaches one offers to lead.
- **Tests.** `CheckpointLogSimulationTest.recoversUnderAnotherLeaderIfOnlyTheLeaderLacksTheLog` and `keepsItsLeaderWhileNoReplicaReachesTheLog`.
- **Cost.** While such a recovery waits, each replica asks Kafka for the log's range once a second.
