# Slow votes prevent a cluster's first election

- **Found by** a reading of Ratis, after a timeout of `RatisLogTest` on a saturated machine.
- **Symptom.** With votes that took 650 ms, replicas that had just started elected no leader in 25 s, although running ones tolerate 1 s.
- **Cause.** The timeouts of 300 to 600 ms that shorten a start also bound the wait for a vote, and Ratis keeps them until it has a leader.
- **Fix.** They apply only for 3 s after the start.
- **Test.** `RatisLogTest.electsTheFirstLeaderWithSlowVotes`.
- **Cost.** A replica that starts over 3 s before its peers retries every 1.4 s, while those stand within 0.6 s.
