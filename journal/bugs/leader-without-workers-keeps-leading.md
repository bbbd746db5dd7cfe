# A leader that was cut off from the workers was never replaced

- **Found by** an independent test of recorded histories (a model).
- **Symptom.** The leader reached its followers and no worker. Nothing committed, and the status blamed the workers.
- **Cause.** Raft knows nothing of the workers, and followers ignored what they heard from them.
- **Fix.** [The leader's report](leader-without-store-keeps-leading.md) includes the number of workers that it reaches. A follower that hears more than twice as many offers to lead. A replica hands over at most once in 30 s.
- **Test.** `FaultDetectionTest.finishesDuringAPermanentFault`.
- **Cost.** The handover ends pending requests, like any election.
