# A leader that could not reach a root restarted its region

- **Found by** the simulator's check of P5, at seed 800451.
- **Symptom.** Only the leader's links were cut. After 10 s it moved the root's tasks, although the other replicas reached that worker.
- **Cause.** A follower offered to lead only if it reached more than twice as many workers. In that seed the simulated Raft was wrong too: it kept a leader that no follower had heard for 12 s.
- **Fix.** The leader's report lists the roots with which it cannot exchange messages. A follower that hears one probes its own link, and offers to lead while that answers. A new leader counts its 10 s from the adoption. The scenario with coordinator faults replaces a leader that no follower hears.
- **Failed attempt.** Without the count from the adoption, a follower's probe started the verdict's timeout. It then evicted the root as soon as it led, before it knew that it reached few workers.
- **Test.** `LeaderHandoverTest.keepsTheAttemptIfAFollowerReachesItsRoot`.
- **Cost.** The handover ends pending requests. The region still restarts if no replica that hears the leader reaches the root.
- **Open.** It also restarts if the leadership has returned to a replica that handed it over within 30 s, and that replica loses a root. That interval limits the elections if each replica fails only once it leads, and no fix was tried. `LeaderHandoverTest` has the expected failure.
