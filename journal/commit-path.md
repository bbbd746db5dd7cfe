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
- Not kept: a sink requests a checkpoint after each publication, only to record it, and `experiments/deferred-publication-record.patch` lets that wait for 100 ms. Its gain was not measured by itself.
  With it, a `reset-sink` after lost progress repeated the last publication in 4 of 150 simulated seeds instead of 1.

## Measurements

`benchmarks/grid delay --rate 100000 --duration 65 --phase-wait 0`, on 16 of 32 idle AMD EPYC cores while another run used the rest. One run each, with exact output and both patches of this page.
The broker's data is in memory, so its append syncs nothing. The earlier commit path was not run beside these: a profile on another machine gave its coordinators 0.69 cores.

| `--checkpoint-log` | cores of the coordinators | of the engine | alert p50, p99 in ms |
| --- | --- | --- | --- |
| `kafka` | 0.26 | 1.81 | 26, 45 |
| `none`, with a directory | 0.27 | 1.93 | 27, 47 |

That misses the aim of a quarter. In a profile on a busy machine, the leader used 0.13 cores and each follower 0.055, half of the followers' in the network's thread.

## Many jobs

`benchmarks/scenario many-jobs` runs 50 jobs of one task beside the grid job. The first guess was the commit path, and the second the number of checkpoints. Both were wrong.

| design | alert p50, p99 in ms | cores of the engine | of the coordinators |
| --- | --- | --- | --- |
| before this page | not recorded, 4,309 | 14.6 | 1.56 |
| cheap commits and a checkpoint log, for 60 s | 1,155, 3,078 | 15.0 | not recorded |
| the same, and the undeclared regions share 400 commits per second | 1,240, 3,643 | 14.5 | 0.95 |

In both new runs, alerts took 140 to 400 ms for some seconds and then 1 to 4 s for good, while the input was acknowledged within 25 ms at p99.
The Kafka connections' threads used 3.1 cores and the workers' blocking threads 3.2, with or without the budget; the fetch threads used 0.7, and the broker's request threads 4.6.

Three such jobs reproduce the delay with a broker on two busy cores. There the alerts took 914 ms at p50, of which their snapshot, write, commit and publication took 57. The other jobs' publications took 1.2 s at p99.

The cause was [Kafka's queue of transaction markers](marker-queue.md), and [the jobs' 400 shards](many-jobs.md).
