# A worker that woke from a pause set the group's offsets back

**Found by** a review of the code (a model). It was a limit in the manual, without a script.

**Symptom.** A replaced attempt committed its old offsets when it woke, and again when it stopped. If the job had ended meanwhile, they stayed.

**Cause.** Kafka fences only the commits of a group's members, and the source is none.

**Fix.** Each offset's metadata has its job sequence and attempt. A committer reads them first, and omits a partition that a later job has committed, or a later attempt with at least its offset.
It discards a read that is older than 1 s.

This is a check before a write, so a pause between the two, or a request that the network delays, can still set offsets back until the running attempt's next commit, at most 5 s later.
Kafka has no conditional commit. Joining the group would fence, but rebalances all source tasks together; a transactional commit needs permissions that a source does not have.

**Test.** `GroupOffsetsTest`.

**Cost.** One more request for each commit, at most four times a second.
