# A leader's one-way partition restarted a healthy region

**Found by** the simulator, in 4 of the seeds 1 to 50,000 at 36644118: 32564, 46799, 46994 and 48635.

**Symptom.** A leader heard its workers but could not reach some for several seconds, and a region rolled back.

**Cause.** The check for workers that are reserved for a small region took an unreachable member for a reserved one.
And a leader that reached a minority of the workers evicted a root after 10 s, just before its own handover.
`StoreProber` also counted the probes that an unreachable worker never received, and blamed its store after 7 rounds.

**Fix.** That check waits while the leader's link is the only evidence against a member. A leader that reaches fewer than half of the workers evicts after 20 s.
A probe counts only against a reachable worker.

**Failed attempt.** Waiting for every unreachable member kept a region on a starved host, whose links fall silent too.

**Test.** `RegionPlacementTest.keepsItsAttemptsDuringAOneWayPartitionOfTheCoordinators`.

**Cost.** If no replica reaches most workers, commits wait 10 s longer.
