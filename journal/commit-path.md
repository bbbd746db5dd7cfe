# Cheap commits

**Problem.** The grid job's alert region commits about 85 times per second. Each commit cost the three coordinators 8 ms of CPU time, which is 0.7 cores at any load.
Its output also waited for three syncs in series: the checkpoint's write, the leader's listing, which syncs the directory, and the Raft entry.

## What a commit must prove

A recovery fences the attempt, and then starts from the newest *durable* checkpoint, whatever the log says. So a checkpoint may be published if it was durable before every fence.
The Raft entry proved that by its position. A majority that reports no later term proves it too: a later leader is elected after those answers, and the present one checks its own fence.

| option | verdict |
| --- | --- |
| Append the entry while the checkpoint is being written | Unsafe. The entry can precede a fence whose search still misses the write. It would need a second round after the write. |
| Commit under a leader's lease | Rests on clocks, and P5 demands the majority. |
| Ratis without `fsync` | Keeps its threads and most of its CPU time, and a power loss could damage the log. |
| One entry for all pending commits | Helps only with many jobs. |
| **One round trip to a majority, for all pending commits** | Chosen. A follower answers on its network thread, from the term that it stores before each vote. |

One entry every 250 ms still records the commits, so that a later leader notices a store from a backup or a truncated checkpoint log. The simulator already dropped committed entries, and no result depended on them. Three things did need care:

- An attempt's first commit waits for its entry. The rollback of an update and the timeouts of a starting attempt ask whether it has committed.
- A proposal carries the last commit that the root knows. A new leader would otherwise see a gap, and check every object of the checkpoint.
- A round that fails is repeated as an append. A follower can have stored the term of a failed candidate, and would refuse all rounds although Raft still works.

## The listing

It finds a worker that writes to a copy of the store. No evidence from the worker can replace it: a continuously replicated bucket has every object and nonce that the original has, and differs only in the write itself.
A check after the commit would publish output whose checkpoint the leader cannot restore. So the check stays before the commit, and got cheaper in two ways:

- A checkpoint of one object takes one `stat` or HEAD, instead of a listing, a sync and a read of the store's identity.
- A region with a [checkpoint log](checkpoint-log.md#commits-without-the-store) takes no request: the topic's id identifies its log, and its objects are verified before their use.

## Other work per commit

- A proposal was a whole heartbeat, with the proposals of all the worker's jobs, and the leader answered each of them. That is quadratic in the jobs of a worker. It is now a message of its own.
- A sink requested a checkpoint after each publication, only to record it. That checkpoint took the interval in which the next output would have left. It now waits up to 100 ms for other work.
