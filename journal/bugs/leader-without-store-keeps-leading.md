# A leader that alone had lost the store blocked the cluster

- **Found by** an independent test of recorded histories (a model).
- **Symptom.** The store was unmounted on the leader, and a worker ended. No job recovered, and commands reported no leader.
- **Cause.** The leader began a new period five times a second, and kept its Raft term.
- **Fix.** The leader probes the store once a second, and reports the result to its followers. After a report of a failure, a follower that can write to the store offers to lead. After 3 s of offers, from enough followers for a majority, the leader transfers its leadership.
- **Rejected.** Stepping down after a timeout also fires in an outage of the whole store, where no successor can be elected and the status becomes unavailable.
- **Test.** `FaultDetectionTest.finishesDuringAPermanentFault` and `keepsItsLeaderInOutagesThatAllReplicasShare`, and `RatisLogTest.transfersTheLeadershipToAFollower`.
- **Cost.** With several replicas, one write, one listing and one read per second, and a new message between them.
