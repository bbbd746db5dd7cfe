# Log matching for sink progress

## The problem

Release 0.3.0 compared only a chunk's sequence, which each job counted from 1. A sequence does not say which chunk it is: a store from a backup, a trial and a second restore all produce other chunks under the same numbers.
Each such case had got its own evidence: publication limits with removal markers and fences, digests of checked chunks, lists of former destinations, reset counts, server ids, and records of restores in three places. Ten known issues remained, five of them silent.

## The rule

As in Raft, a chunk has a sequence and the id of the attempt that staged it, and keeps both in savepoints. Equal pairs imply equal chunks up to there, since one attempt stages one chunk for each sequence, after the chunks that it restored.
A shard continues only at a pair of its checkpoint. Everything else needs a reset.

| option | verdict |
| --- | --- |
| Sequences, with more evidence for each case | Did not converge. In an abstract model of one shard, 20,886 of 100,000 seeds gave wrong output, and none with pairs. |
| A digest of the output in each publication | Equally exact, but hashes all output and changes every connector's publication. |
| The attempt number as the id | A store from a backup repeats it. The id is 64 random bits. |
| Ranges of ids in the claim's metadata | Chosen. A publication still writes only a sequence. Six ranges fit in 256 characters, and a backlog from more attempts takes further claims. |

## What one shard's model missed

- **An unkeyed sink.** A record may take any shard, so a shard can match although another has published its next records. `ClaimBarrier` lets no shard publish until all have claimed, in each attempt.
  Claiming all shards at the submission was rejected, since an abandoned submission would displace the original job. So was delaying the first checkpoint, which would stop a region during one sink's outage.
  Release 0.3.0 refused any later attempt in the progress instead, which also refused matching savepoints.
- **Two restores at once** could each continue some shards of a keyed sink, after which neither had an exact way on. A restored job passes the same barrier once. That replaced the leader's list of pending restores, and also covers two clusters.
- **A backup of the destination within one attempt.** The barrier had been passed, one shard matched and another held a different history. The property test found it, in 1 of 400 seeds. An unkeyed shard that reconnects to progress which is not its attempt's now restarts the attempt.
- **The file sink** writes rows before their progress. After a crash in between, its pair matched a savepoint that lacked those rows. It now submits the interrupted chunk's pair to the claim too, as the Kafka sink does for a partition that is ahead.
- **A copy of a cluster** has the same job and attempt numbers. Progress of the same attempt with an unknown id fences the shard.
- **`take-over-sink`** found the job's own pair in the destination's history even after a job from its savepoint had published, and then repeated that output. The metadata has the log's first id, and the history counts only if the owner's differs.
  That id also tells a sink that is added again from the removed one, so it no longer waits for its claim.
- **An unrelated job after a successor** hid that successor from `take-over-sink`, which again found the job's own pair. The metadata now names the job that its log has displaced, and the take-over follows those names to the last owner of its own log.
- **A take-over that only some shards accept** published in those, after which the other job had no exact way on either. It passes the barrier too.
- **A file sink's claim** is several renames. If the owner published during it, the failed claim left no owner, and its retry matched an older job's retained file. The claim now first renames the owner's file, which stays the owner's.

The first version's reset went back to the last released chunk, and so repeated chunks that the destination was known to have. It now skips those that are confirmed, or whose id the metadata still has.

## Migration

A stored chunk's id is its job's sequence, with the reset count of 0.3.0 in the high bits. Jobs numbered from 1, so a `Predecessor` cannot become a range: it becomes an alias with an offset, until the first claim.
Chunks above a publication limit get the digest of their content as their id, which is the same in every attempt and matches no earlier progress. If the limit's removal is recorded, an alias admits that progress too.

## Assumptions

- Two histories of one job that diverged before the upgrade, without a recorded reset, have equal progress. Nothing stored tells them apart.
- A new job accepts absent progress until a checkpoint or [a marker](bugs/progress-deleted-after-first-claim.md) has its first claim. A store's backup from before then has neither, so together with a deletion it [repeats output](bugs/output-restored-without-progress.md). A savepoint is refused.
- A destination's output and progress are backed up and restored together.
- A file system has no conditional write. A displaced job that is paused after the check of its claim still appends one chunk to its own segment, which a job from its savepoint publishes too.

## Cost

No publication has a further request. Each attempt's claim has new metadata, so the Kafka sink commits one transaction at its start, which it skipped before if nothing had changed.
An unkeyed sink with several shards writes one empty object for each shard and attempt, and lists them.

## Tests

`SinkMatchingPropertyTest` draws 30 operations on two clusters with one production destination.
On release 0.3.0, with `--allow-repeated-output` for its trials, 49 of 100 seeds fail: 46 at a refused savepoint that matches, and 3 before that with repeated or missing output.
