# A leader without the store kept leading if one follower could not lead

- **Found by** an independent test of the core (a model).
- **Symptom.** One follower was cut off from the workers, and then the leader lost the store. Nothing committed, although the other follower reached everything.
- **Cause.** The leader took the number of offers to lead as the number of replicas that can vote.
- **Fix.** A follower that would lead asks its peers whether they reach the store, and its offer has that count. So a replica also counts if it is cut off from the leader.
- **Test.** `LeaderHandoverTest`.
- **Cost.** Two more kinds of message while the leader lacks the store.
