# The coordinator and operations on a running job

## Replicas that lose their disks

**Problem.** In a trial before this project, a Ratis replica that restarted from an old copy of its disk won an election, and 100
committed entries were lost.

| option | outcome |
| --- | --- |
| Rejoin as a non-voter under a new peer id, as first designed | Not built. It needs a leader to change the configuration, and so fails exactly when two replicas restart together. An old disk still needs outside detection. |
| Write every commit to the store before acknowledging it | Not built. It adds a store write to every checkpoint, for a fact that the store already has: a checkpoint is complete once all its objects exist. |
| The store as a witness of each replica's term and position | Chosen. One write per election, and two per second off the commit path. |

The position lags by up to 500 ms, so an election can lose that much of the log. No result depends on it: job records reach the store
first, and recovery starts from the newest complete checkpoint there.

What was wrong on the way:

- The first witness held only the position. A replica with an empty disk then forgot its term, and could vote twice in one term or
  acknowledge a deposed leader. The term is now stored before a vote, and written into Ratis's metadata before it starts.
- Ratis 3.3 ignores the vote of an empty log. With both followers killed and one back empty, no leader appeared in 4 minutes, although the
  old leader had every entry. The reply now omits the voter's log end, since its witness has checked the candidate.
- Ratis never lowers a follower's match index within a term, so an emptied follower never caught up. The leader now starts a new term.
- With all disks lost, the witness blocked every election until someone deleted its objects. Now the replicas compare log ends, and
  continue if all of them answer.

## Failover

Election timeouts of 400 to 700 ms changed the leader about every 10 s on an overloaded machine. Longer timeouts alone would have slowed
every failover. A killed process is known within milliseconds from its refused connection, so that case now skips the timeout: the
survivors exchange their log ends and only the longest stands. Ranking by id was rejected, because a candidate with a shorter log loses and
costs a full timeout. With timeouts of 1.2 to 1.6 s, a run of several minutes at a load average above 200 on 32 cores had no unplanned election.

Workers report to every replica, so a new leader commits the pending proposals from the heartbeats that it already has.

## Savepoints

| option | outcome |
| --- | --- |
| Refer to the job's objects, and have the collector spare them for ever | Rejected: not movable, and deleting the job would delete it. |
| Rewrite the state in a canonical format | Rejected: it reads and writes all state, and is a second format to keep. |
| Copy the objects that one checkpoint refers to | Chosen. Names are relative to the job, so a copy is a checkpoint of another job. Hard links make it independent of the state's size on one file system. |

Checkpoints halt only until a pin object is written. The pin serves liveness alone: if the collector wins a race, the copy fails on the
missing object.

A checkpoint also holds output that was staged but unpublished when it was taken. A new job has no sink progress and would publish that
again, so a savepoint is taken only after that output is published, and the new job drops it. Keeping the old job id instead would have made
sinks skip output after the restore of an older savepoint. Asking the destination whether the original job published later was rejected,
because opening a writer fences that job. The savepoint records whether its job had stopped.

## After the loss of all logs

The status showed the base of the attempt until the next commit, since only the log held the committed checkpoint.

| option | verdict |
| --- | --- |
| Take the root's last proposal. | The root may be dead too. |
| Refuse status requests until the next commit. | Without workers, none comes. |
| Commit the store's newest complete checkpoint. | The root would get a commit that it has not proposed. |
| Report that checkpoint, from which any recovery starts. | Chosen. One listing for each running job and election, concurrent with the write of its record. |

An ended job has no checkpoints, so its record now keeps the last commit. Without both changes, 12 of the 16 cases of `LogLossTest` fail.

A replica that then returned with a disk from before the loss did not catch up within a test's 25 s: it had a snapshot beyond the end of the new log.
A log that is behind its witness could lead only after all replicas had lost entries, where the store suffices, so it is now discarded at the start.

## Changes

The checkpoint with empty channels deadlocked in 2 of 300 simulator seeds. A task over its state budget waited for its next snapshot, and so
blocked the producer that had to drain before it could send the marker. The trigger now reaches every task directly.

A first version refused an update unless the job ran, so a job that failed on one record could only be cancelled. A request now outlives
failed attempts, and one that keeps the plan applies to any checkpoint. So does one that only adds sinks: they shift the indexes of the edges,
so unsent frames and combiners are restored by edge name.

Added workers took 4.7 to 6.9 s to start their tasks, against 0.6 to 1.5 s on the others (4 to 16 workers on 8 overloaded cores). They now create
one empty task of each vertex first, while the old attempt still runs, and an update waits for that.

A rescaling from 4 to 16 workers then still delayed alerts by 9 s on an overloaded machine: the automatic rebalancing started 4 s before the requested
change, so the job restarted twice. Rebalancing now waits while an update is planned. That does not explain everything: a run at 200,000 readings/s with a single
restart had a delay of 21.9 s, and one snapshot took 14 s. Twelve cold JVMs on 8 shared cores are the likely cause; it was not profiled.

## Slow workers

A high busy ratio was rejected as the signal, because a hot key would then chase its task around the cluster. The signal is time per record
against the median of the same vertex, and it must hold without the worker's busiest task. The worker keeps its own exclusion, so that a new
leader does not move the tasks back.

On real processes, with one of four workers stopped for 90 ms of every 100 ms, the grid job read 24,000 to 89,000 readings/s. Its tasks moved
after about 45 s, and it then read 1.1 million (one run, on a shared machine). The first saturation threshold, 60%, delayed the move: such a worker
showed as 58% to 91% busy, because time lost between slices is not counted. It is now 40%.
