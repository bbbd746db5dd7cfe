# A slow store prevents any election

- **Found by** independent testing of c5f77139.
- **Symptom.** With writes of 1.1 s, 64 elections failed in 90 s.
- **Cause.** The candidate and then the voter wrote each new term to the store within one round, whose timeouts do not grow. Each round had a new term, so no write served the next.
- **Fix.** A granted pre-vote reserves the next term on both replicas, in the background, and counts only once the store has it. The term stays the same until then, so a later round finds the writes complete, whatever they take. A reservation expires after 10 s without a round.
  An election without a pre-vote writes on both replicas at once, and falls back to pre-votes after 1 s. Longer timeouts were rejected: they delay every failover, and only move the limit.
- **Test.** `RatisLogTest.electsALeaderWithASlowStore`.
- **Cost.** No further write, and no change of a format. A replica that restarts with an unused reservation causes one election.
  After a restart of the leader, a job committed again in 1, 5, 9 and 13 s with writes of 0.3, 0.8, 1.1 and 2.5 s: one run each, on a shared machine. c5f77139 also takes 1 s in the first case.
