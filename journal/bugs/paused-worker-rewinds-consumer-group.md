# A worker that woke from a pause set the group's offsets back

**Found by** a review of the code (a model). It was a limit in the manual, without a script.

**Symptom.** A replaced attempt committed its old offsets when it woke, and again when it stopped. If the job had ended meanwhile, they stayed.

**Cause.** Kafka fences only the commits of a group's members, and the source is none.

**Fix.** Each offset's metadata has its job sequence and attempt. A committer reads them first, and omits a partition that a later job has committed, or a later attempt with at least its offset.
It discards a read that is older than 1 s.

That check alone missed a pause between the read and the write, and a request that the network delays. Kafka has no conditional commit, but it refuses one from a removed member.
So each committer joins the group without a subscription, in the consumer protocol of Kafka 4.0, and its member id names its attempt. After its first commit it removes the members of earlier attempts,
and repeats both until a read that follows the removal shows its own attempt. An earlier attempt that joins again reads that too.
A commit keeps a higher attempt that another region has stored, or that region's replaced attempt would pass the check.

**Rejected.** The classic protocol rebalances all source tasks together. A transactional commit needs permissions that a source does not have. A broker before 4.0 has only those, so there the check alone applies.

**Failed attempt.** A trial of the classic protocol, with Weir's client on a real broker and a rebalance timeout of 7 s, just above the 5 s between an idle task's commits:

| case | result |
| --- | --- |
| The earlier member is paused during the successor's join. | Its commit is refused, but the join blocks the successor's commits and its connection for 7.06 s. |
| It joins the same generation, and pauses after its read. | Its commit is accepted after the successor's. A removal of members was not tried: each starts another rebalance. |
| A worker of the previous release commits from outside. | Refused, so a rolling upgrade would stop its commits. |

That delay at each recovery is worse than an offset that is too low until the next commit, from which the job never continues.

**Test.** `GroupOffsetsTest`. `DelayedOffsetCommitTest` shows the old broker as an expected failure.

**Cost.** Two more requests for each commit, at most four times a second, and about five more at an attempt's first.
The group has members while the job runs, and for up to 45 s after a crash, so Kafka's tools cannot reset or delete it then.
