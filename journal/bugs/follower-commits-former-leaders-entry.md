# A follower commits a former leader's entry, and never catches up

- **Found by** a timeout of `RatisLogTest`'s setup on a saturated machine. With random pauses of the process and of Ratis's handlers, 1 of about 600 setups ended in the same state. Delayed messages alone gave none in 211.
- **Symptom.** A leader committed, and one follower applied nothing. It refused index 0 as already committed, and index 1 for its predecessor's term, in an endless loop.
- **Cause.** The follower had led term 1, and appended entry 0 alone. A heartbeat of the next leader had no previous entry. Ratis 3.3.0 takes that for index 0 instead of -1 in `effectiveCommitIndex`, so the follower committed its own entry 0.
  A request with the first `n` entries likewise commits entry `n`, which may be any entry that a former leader had not committed.
- **Fix.** `LinkRpc` limits the commit index of such a request to its last entry.
- **Test.** `UncommittedEntryTest`.
- **Cost.** None.
