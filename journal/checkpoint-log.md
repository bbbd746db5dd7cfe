# A Kafka topic as the durable write of a small region

**Problem.** On the reference deployment, the alert region writes 30 checkpoints of 27 kB per second. The PUT took 32 ms at p50 and 93 ms at p99, and a replicated Kafka write 10 to 18 ms.
On S3 those PUTs would also cost about 580 USD a month ([deployment.md](deployment.md#the-durable-write)).

**Decision.** `weir.checkpoint-log=kafka` replaces the PUT with an append. Markers, proposals and commits are unchanged.

## Options

Only the last was built. The others were rejected by reasoning.

| option | finding |
| --- | --- |
| A store decorator that reads through to the log | An object refers to blobs of many earlier ones, so consolidation would copy most objects and save few PUTs. Every reader of the store would need the log. |
| The same, consolidated into one segment object | Few PUTs, but a second naming layer for restores, savepoints and the collector. |
| The root announces each consolidation | A worker without sources can snapshot before the trigger reaches it. Every worker can derive it from the checkpoint id instead. |
| Each record repeats the blobs that the store lacks | A record refers only to the store. The leader copies one object per worker, and nothing else reads the log. It costs bytes: at 100,000 readings/s, records had 15 kB after a consolidation and up to 80 kB before one. |

## Rules that safety needs

- The collector runs only at consolidated checkpoints. At another one, it would delete a consolidation in flight, which the next checkpoint refers to.
  For the same reason a consolidation waits for the previous one, and an attempt's first checkpoint goes to the store.
- Raft may lose commits, so the committed id cannot prove that the log is intact. Before its first append, a worker stores the topic's id. A tail truncation is detected only through the committed id or a sink's progress.
- A worker that finds its topic deleted does not fail. Its memory has the only copy of the state, so it writes that to the store and then binds to a new topic.
- After a loss, one repair resets all sinks of the region. A sink without the reset could otherwise reach its destination's sequence with other chunks.
- Any finite retention loses the tail in a long enough outage. The root deletes records instead.
- An append that has timed out can land after later ones, so the last record is not always the newest. A recovery reads three records per worker, and the whole log unless they are consecutive.

## Measurements

`benchmarks/deployment/local --rate 100000 --duration 40 --faults kill:alerts@30` has three brokers and the delays of S3. It ran once for each design on a shared machine, with exact output and no window close. In ms:

| durable write | write p50, p90, p99 | alert p50 | input acknowledgment p50 | verdict to deployment | largest alert delay |
| --- | --- | --- | --- | --- | --- |
| store | 57, 115, 152 | 179 | 14 | 233 | 1,157 |
| log | 8, 17, 42 | 55 | 8 | 343 | 1,070 |

## Faults

One run each, of the grid job on four workers, one broker and a directory store. The machine was shared and overloaded, so these runs do not compare the delay with that of the store.

| run | result |
| --- | --- |
| 100,000 readings/s; two killed alert workers, a killed leader, a savepoint | Exact. Fault delays of the workers: 1,369 and 540 ms. From verdict to deployment: 200 and 94 ms, reading the whole log. |
| 50,000 readings/s; topic deleted, then a killed alert worker, a stop, and a kill of all nodes | Exact. Appends resumed 235 ms after the first failure. From verdict to deployment: 83 ms, reading three records. The log held 90 to 130 records. |
| 50,000 readings/s; topic deleted while its worker was paused, then that worker killed | The region stopped with the cause, and `main` continued. After `reset-sink`, no output was missing, and 40 alerts and 4 rejects were repeated. |

The simulator at first missed a planted bug that trims too much: its attempts rarely reach the 65 checkpoints after which trimming begins. That made the interval a parameter, which it sets to 2 to 8.
It still missed the bug, since its small regions ran on one worker. With two workers in half of the seeds, it finds it at seed 935.

## Commits without the store

**Problem.** With the design above, a store that was silent for 30 s still delayed alerts by 30 s. A consolidation waited for the previous one, the leader listed each, and a checkpoint over 512 KiB, after a pause or after a failed append went to the store.

| option | finding |
| --- | --- |
| Records refer to earlier records, and a recovery copies the chain to the store | One PUT per record. A record and its consolidation would also have one name and different offsets, so a late write could corrupt a restored checkpoint. |
| Skip the leader's listing while the store is silent | A slow listing would then admit a checkpoint that refers to a copy of the store. |
| **A record is the object without the blobs of earlier records** | Chosen. The reader rebuilds the exact bytes that the worker would have stored, so any number of writers may store that name, and restores, savepoints and the collector are unchanged. A record of 0.3.0 is a chain of one. |

These replace the rules above about consolidations and the three last records:

- **Announce, verify, use.** If a checkpoint used an object as soon as its PUT returned, an outage that began before the leader's listing would stop the commits. With a consolidation every 320 ms and a listing of 20 ms, that is one outage in sixteen.
  So a worker announces consolidations, state files and its binding, and uses them after the leader's answer. Only memory pressure installs a flush at once, since P5 forbids waiting for a leader there.
- **The root schedules consolidations.** Workers that each skip a slot while their PUT is pending can alternate for ever, and the collector needs one checkpoint that all have stored. A worker without sources now waits for the trigger.
  The collector cannot take the newest complete checkpoint in a listing instead: the leader also copies checkpoints there, which lack the locations of a pending consolidation.
- **A failed append keeps the binding,** and races a PUT against further appends. Withdrawing and renewing the binding needs the store, so one slow append would have cost the rest of the outage.
- **A recovery reads the whole log.** Retries can land late in any order, so no suffix proves that it has the newest record. Trimming no longer waits for the store, and keeps the log at about a second.

A wrong guess was that only the commit path used the store. In 5 of the simulator's first 20 outages, a task failed as it read its own waiting records: a spilled blob gave up its local file once a consolidation had it. A region with a log now keeps the file until the blob is released.

A second wrong guess was that the workers' memory is the only limit. A recovery holds the records and the rebuilt objects on the leader's heap of 768 MiB. After an outage in which six workers had each reached 64 MiB and were killed,
two leaders in turn ran out of memory, which ended the majority. The limit now applies to the region, and one recovery at a time may read more than 4 MiB. One pass over the log for each worker would have kept the higher limit, at a quadratic cost.

Not solved: keyed state is flushed only to the store, so its deltas accumulate during an outage, up to the limit in the manual.

## A leader that pauses during an outage

**Problem.** Ratis steps down after a pause of its process, and a vote needs the store. So a pause of 0.5 s made the alerts wait for the end of the outage.

| option | finding |
| --- | --- |
| a pre-vote needs the store | It keeps the followers from deposing the leader, but the leader steps down by itself. |
| a higher threshold of Ratis's pause monitor | The leader still steps down once it has missed the majority for an election timeout, and the same setting delays its next candidacy. |
| **the term outlasts Ratis's leadership** | Chosen. A commit needs only a majority without a later term in its witness, and a replica records a term before it votes. Appends wait until the term ends, which the first failed confirmation or a later term causes. |

With a store that was silent for 40 s, a pause of the leader for 5 s cost 5,067 ms on four cores, and the output was exact. The election followed 2.6 s after the store's return, and cost 128 ms.
Meanwhile the replicated log gets no commits, so a truncation of the topic in that time is detected only through the sinks' progress. A single coordinator elects itself again at once, and its adoption waits for the store.

The pause monitor's threshold is now the minimum election timeout, 1.2 s instead of 0.5 s, which delays no candidacy. A host that paused all processes together had caused elections, which failed the commands in progress.
With a pause of 0.1 to 1.2 s every 1 to 5 s, three coordinators had 5 elections in 60 s before, and none after (one run each, on four busy cores).

## A zone fails in a storm

On real machines, the topic's leader was in the lost zone. The first read ended when Kafka fenced that broker, the next began 500 ms later, and it took 2.6 s.
The leader's three collections in that time suggest that it read tens of megabytes: the topic held a second of the storm's records. No request was traced.

- A failed transition is repeated after 20 ms, and the delay doubles up to 500 ms.
- The root also trims after each 2 MiB of appends.
- An append's timeout of 150 ms expired 58 times in that storm, and each expiry wrote the record twice. It now grows with the record.

None was timed alone. Not built: reading only a suffix. A record that refers to its predecessor proves that the predecessor was confirmed, so all later checkpoints follow it in the log. But a storm's records need not refer to each other.

## A delayed proposal

Seed 1020940 broke P6. A coordinator woke from a pause, won an election, and handled a proposal of checkpoint 15 that had waited on its link. The collector had deleted that proposal's objects, which the leader took for a copy of the store.
During such a mismatch, a recovery starts from no later checkpoint than the last known commit. That was 83, since the previous leader had confirmed 84 to 89 without an entry in the replicated log. The root was silent, so no later proposal ended the mismatch.

A proposal before the reported checkpoint now sets no limit. That checkpoint is at least the store's newest at the adoption, and the collector runs only at checkpoints that the store has, so it has deleted no object that a later proposal needs.
A region without a log was not affected: the store has all its commits.

A proposal of exactly that checkpoint announces nothing that was collected. The collector runs at a consolidated checkpoint `c` that is no later. A proposal from `c` on announces only a binding, which the collector ignores, an object from `c` on, and state files that are newer than `c` or that `c` announces too.
`CheckpointLogWriterTest` asserts this for checkpoint objects after every collection.

The argument does assume that `c` was complete at the adoption. A deposed leader still answers a repeated proposal with its verifications, and its last confirmation can arrive late, so the collector can run at a consolidation that completed afterwards. That was found by reading, and no cluster or seed has shown it.
The verifier no longer rests on the assumption: when it misses an object, it looks for a later checkpoint that the store has with all its references, and then sets no limit. `LogVerifierTest` shows the limit without that.

## Objects that are written before their verification

An attempt's first checkpoints and the fallbacks after a failed append [did not follow "announce, verify, use"](bugs/unverified-object-stops-logged-region.md). The options were compared by reasoning, and only the last was built.

| option | finding |
| --- | --- |
| Only consolidations give blobs their locations. | While the log is down, each blob would be written up to 32 times. |
| Every stored object waits for its verification. | The waiting objects hold their blobs, without a bound if only the leader lacks the store. |
| **One object waits, and a consolidation replaces it.** | Chosen. The collector would delete an object before the consolidation, so that one must give no location afterwards. |

Without a leader nothing is verified, so the repeated bytes count towards the limit of uncommitted appends, beyond which a write gives its locations at once.
An attempt's first object used to override the locations from a late write of an earlier attempt. It no longer gives any at once, so the blobs now ignore such writes.

Not solved: a worker that finds the log unreachable withdraws its binding, so that a recovery can do without the log. If the store fails before the next binding is verified, the region waits for it, even once the log is back. The withdrawal may have taken effect, and a recovery would then miss the later appends.
