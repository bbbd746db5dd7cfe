# Fault testing

## The simulator

The first simulator ran one fixed graph and compared the output at the end. Random graphs with checks at every event found two deadlocks within 2,000 seeds:
a checkpoint with empty channels waited for a task that accepted input only after that checkpoint, and a reorder buffer that refused channels blocked the
sender of its minimum. Ignoring restored frontiers cut the second to 1 seed in 4,000; only spilling removed it.

Planted bugs are text substitutions that are compiled ahead of the class path, so shipped code has no switches. Removing the fence in the replicated state alone
was not caught in 5,000 seeds. It appears redundant with the leader's refusal of proposals during a transition, so that mutation now removes both.

## The audit

The audit cannot see which offsets a checkpoint covers. The job stamps each record with the time of its read instead: a rollback reads it again, so a
confirmation before the last read was premature. Kills at exact protocol steps use debugger breakpoints, which need no hooks but name private methods.

| finding | outcome |
| --- | --- |
| After a broker crash, Kafka 4.4.0 completed a transaction without writing its markers, and a shard stalled forever (2 of about 15 restarts under overload). | The connector writes the markers. |
| A replica without its first log segments won elections and could not fill two empty followers. The probable cause was an unsynced copy of an old disk, followed by a power loss. | Such a replica refuses to start. |
| The audit's own producer lost its first batch to a reordering with 5 requests in flight. | It has one request in flight. |
| A backlog exhausts the heap in `SpilledRecords.releaseRecords`. | A release holds two chunks. |

For the last: a release moved all records of the out-of-order keys from later chunks into memory, so one hot key pulled in its whole backlog, and checkpoint objects reached 465 MB.
Refusing input while spilled records could be released only postponed the exhaustion by two minutes. Swapping records between the first chunk and a later one is bounded,
but can exchange two outputs of one flat-map call, which share an offset. The release now moves only true predecessors forward, and cuts the sorted first chunk when it doubles.
`audit local --faults 0 --rate 60000 --backlog-seconds 60` then passed with 9.8 million records on workers of 512m. A release scans each chunk whose offsets overlap the first,
so its cost is quadratic in the distance by which one path lags another. Credits keep that distance to a few chunks unless one path waits in a join.

## The second audit on real machines

The repeated run stalled after about 120 faults, with two of three replicas refusing to start from a snapshot of 0 bytes. Each had lost its disk, received the leader's snapshot,
and lost power within a minute. Ratis renames a received snapshot into place and purges the log, but never syncs the file; our own snapshots were synced. Nothing on one machine
could find it: `SIGKILL` keeps the page cache, and the first snapshot follows 10,000 entries, about ten minutes. The first run's replica without its early segments
was blamed on the audit's own unsynced disk copy. That remains a guess.

| option | verdict |
| --- | --- |
| Sync before the reply to the leader. | Leaves the time between Ratis's rename and the sync. |
| Delete any log that does not open. | Would also hide a failing disk or a format error. |
| Sync, with a marker file around the installation; a start that finds the marker deletes the log. | Chosen. The witness already makes an empty log safe. |

The coordinators were upgraded during the run, and the fault schedule that had caused the stall was drawn again from its seed, with shorter gaps. In 209 further faults no replica
refused to start, and one power loss did hit the marker, so that interval is reachable. Both traces were exact over all 377 faults. The one P6 report came from the manual
repair, which left all three logs empty. Workers of 1g peaked at 547 MiB in the samples before kills and at the end.

A review of the write groups, the bounded restore, `FirstChunk`, unkeyed sinks and the shared-memory changes found no defect. The audit job then had no unkeyed sink and no join.

It has since gained both temporal joins, an unkeyed sink and a window directly on its JSON source. At 1,000 records/s, that window's tasks received 255 to 427 records/s
in the phase with 8 groups and 1,000 in the other, so the audit covers both states of the combiner. On 2 cores, `AuditTest` took 679 s before and 727 s after, with one more fault.

## Input that never reached the broker

`ReplicaTest` once timed out on incomplete output. The broker's files held 68,356 input records and as many committed output records, and one input partition began at producer sequence 21:
the test's producer had lost its first 21 records. A new partition can refuse the first batch, accept the second and then reject the first as out of order.
`CounterLoad` now keeps one request in flight, as the audit's producer does.

## Timestamps of duplicate batches

Two audits of 100 faults, with seeds 31 and 32, reported 3 and 2 records that both joins had given too new a version. The trace held each confirmation's timestamp.
After a kill, the broker confirms a retried duplicate batch with the batch's largest timestamp, so the checker expected a version to take effect later than the log says.
The trace now holds the timestamp that was sent. The rule is unchanged.

Two temporary variants injected almost only broker kills. The second also killed the broker as soon as it had appended a large batch of versions.
A separate program computed the joins from the broker's segment files, with the log's timestamps and with the confirmed ones.

| variant | input records | confirmations with another timestamp | of these, versions | records flagged in each join by confirmed timestamps | by the log's |
| --- | --- | --- | --- | --- | --- |
| 21 random kills | 1,406,115 | 333 | 14 | 0 | 0 |
| 13 random and 6 timed kills | 1,367,155 | 4,496 | 533 | 3,786 | 0 |

In all 4,829 cases, the log held the sent timestamp and the confirmation held the batch's largest. The traces of the first two audits had been deleted,
so this cause is inferred for their 5 records. With the corrected trace, neither had a violation: first in 40 and 34 faults, then at full length.

## Unpublished records after a stop

`job stop` could leave acknowledged records in reorder buffers and joins until the job resumed. The simulator missed it, because it resumes every job before it checks completeness.
`JobStopTest` checks after each stop. The first guess was a single cause; there were three.

| build | failing seeds |
| --- | --- |
| before | 37 of 40 |
| an aligned snapshot waits for `prepareSnapshot` | 118 of 150 |
| the reorder buffer also releases all spilled chunks, not only the first | 45 of 150 |
| progress is also queued without credit before an aligned marker | 0 of 200 |

A fourth cause remained: one waiting record in the first spilled chunk held back all later chunks, whatever their keys. `OrderedOperatorTest` failed on 99 of 100 seeds.
An aligned checkpoint now scans the later chunks too, and no seed fails. A set of all waiting keys could exceed the heap, so the scan reads the skipped chunks again for each chunk with a releasable record.
Its worst case is quadratic in the chunk count, like the search for predecessors. Other checkpoints do not scan.
With every second record waiting and chunks of 4 MiB in memory, single scans of 256, 512 and 1,024 MiB took 4, 14 and 43 s on a busy machine, and read 4, 16 and 65 GiB.
A scan therefore ends after 8 GiB, well within the 60 s that a stop may take.

## The audit with deferred checkpoints

Two audits ran side by side on 8 cores of a busy machine, with `--faults 100 --rate 5000`.

| seed | option | faults | input records | violations | longest wait for new output after a round |
| --- | --- | --- | --- | --- | --- |
| 41 | write groups | 102 | 3,887,035 | 0 | 22 s |
| 42 | `--backlog-seconds 90` | 100 | 4,522,875 | 0 | 28 s |

The backlog is 90 s, because only input that is over a minute old defers checkpoints. The audit's job has no timers, and its input is never idle.

## A transaction that Kafka committed in part

The first audit that moved sinks between regions (seed 72, 50 faults) lost 61 records of one sink and repeated 36 of another. The update 0.7 s earlier was the obvious suspect, and was not the cause.
The brokers' segment files showed this for the lost transaction:

| seconds after a kill of its coordinator | event |
| --- | --- |
| 6.2 to 7.7 | Commit markers with the old coordinator epoch reach the progress partition and 6 of 8 output partitions. The killed broker has restarted. |
| 9.5 | The new coordinator's log goes from `Ongoing` to `PrepareAbort`, for the initialization of the shard's next writer. No replica holds a `PrepareCommit`. |
| 9.7 | Abort markers end the transaction in the other two partitions. The writer reads the committed progress, and continues after it. |

So the restarted broker must have acted on a decision that only its own log held. If the progress partition is among the aborted ones, the records repeat instead.

| option | verdict |
| --- | --- |
| The next writer repeats the unanswered `EndTxn` with the old epoch before it initializes. | The first fix, since removed. A new attempt does not know of the commit, and an expired transaction cannot commit. |
| Commit an open transaction if one of its partitions has a marker. | `DescribeProducers` shows neither the marker's type nor whether the write ever arrived, so this could publish uncommitted output. |
| Write an intent record before each commit. | Adds a replicated round trip to all output. |
| Let Kafka abort the rest, read the markers, and publish what is missing. | [Chosen](kafka-sink.md#a-partial-commit). |

`UnconfirmedCommitTest` writes one such marker itself. The audit before, with seed 71, 61 faults and 3.6 million input records, had no violation.
After the first fix, seed 72 and a variant with 35 broker kills had none either. In their 40 broker kills, the segment files show 15 commits that a new coordinator decided for an open transaction.
Four of them already had commit markers, so the fault is common when a broker restarts within seconds.

## The audit with direct I/O

Three audits ran on 8 cores each of a busy machine.

| seed | options | faults | input records | violations | longest wait for new output after a round |
| --- | --- | --- | --- | --- | --- |
| 51 | `--rate 5000`, write groups | 70 | 1,859,860 | 0 | 17 s |
| 52 | `--rate 40000 --backlog-seconds 90` | 16 | 9,466,720 | 0 | 10 s |
| 53 | as 52, with write groups | 14 | 8,717,600 | 0 | 29 s |

The store of seed 52 was sampled every second: 207 checkpoint objects of up to 19.5 MB and 22 state files reached the 4 MiB for direct I/O.
`fincore` showed at most one cached page for 58 of them, and a part of each of the others.

None of the 6 outages of the majority was both free of other faults and had tasks on all workers. So the checker skipped two rules of P5: that records keep flowing, and that the next leader
adopts the attempt. `AuditTest.survivesOutagesOfTheMajorityTheBrokerAndTheStore`, which has an outage without other faults, passed on the same build.

## The audit of 0.2.0

In the first runs, the audit had no copied store and no savepoints then, so their seeds now draw other faults.

| check | result |
| --- | --- |
| `audit local --faults 50 --seed 72 --rate 5000`: 3 rescalings, 9 moves of sinks between regions, 2.0 million input records | no violation; P5 was checked in 2 outages, and its flow and adoption in one of them |
| `audit local --faults 35 --seed 73 --rate 2000`, modified to inject only broker kills: 5 rescalings, 8 moves, 1.0 million input records | no violation; P5 was not checked |
| `audit local --faults 36 --seed 74 --rate 2000`, modified to inject only broker and worker kills: 4 [partial commits](../docs/reference/kafka.md#partial-commits), 0.6 million input records | no violation; P5 was not checked |
| `audit local --faults 50 --seed 81 --rate 5000`: 52 faults, 3 rescalings, 8 moves, 3.0 million input records | no violation; P5 was checked in 4 outages, and its flow and adoption in one of them |

A recovery reads a checkpoint log without appending to it, so the stale high watermark that once [blocked a sink](deployment.md) might block it too. That did not reproduce.
In 3 simultaneous kills of all brokers and workers, and in 5 kills of all brokers under 24 idle logs, `OFFSET_NOT_AVAILABLE` occurred and always ended without an append.
A change of the topic's `min.insync.replicas`, which the sink's case involved, was not tried.

The last runs were on the release, and those with seeds 82, 83 and 85 on slightly earlier builds. Of P5, they checked only that nothing is confirmed.

| check | result |
| --- | --- |
| `audit local --faults 20 --seed 86 --rate 5000`: 0.9 million input records | no violation |
| `audit local --faults 50 --seed 85 --rate 5000`: 1 rescaling, 8 moves of sinks between regions, 3 restores of pinned savepoints, 1.8 million input records | no violation |
| the same with seed 82 and a checkpoint log: 7 moves, 3 restores, 1.7 million input records | no violation |
| `audit local --faults 30 --seed 83 --rate 20000 --backlog-seconds 30`, with write groups and relays: 2 rescalings, 5 moves, 2 restores, 4.5 million input records | no violation |
| `audit local --faults 24 --seed 84 --rate 10000`, modified to use SeaweedFS, where checkpoints have stripes, and to kill only brokers and workers: 3 moves, 1 restore, 2.8 million input records | no violation; a worker that ran all tasks peaked at 504 MiB |

## The audit of 0.4.0

The audit predated zones, standbys, store outages with a log, rolling upgrades and the new operators. Its check of P5's flow also needed an outage while all workers had tasks, which random faults hardly ever left.

| problem | choice |
| --- | --- |
| A rollback erases the times at which records were processed. | Each record's flow is checked in every isolated outage whose attempt survives. All of them did. |
| Calendar windows need days. | A second topic has a day of 4 s. Speculation paces itself by the wall clock, so it stays on the first. |
| An early result may be any subset of its window. | Each reading has one bit as its amount, so a total names its readings. |
| The status of a region with a log lags behind its commits. | The rule that a commit lies between a read and its output is skipped for it. |

These runs preceded those in [the manual](../docs/guarantees.md#results), on 6 busy cores and commits of the same day. None had a wrong or missing record.

| `audit` | faults and operations | failed checks |
| --- | --- | --- |
| `local --seed 1 --rate 2000 --rolling-upgrade`, with a log | 40 | none |
| `local --seed 2 --rate 2000` | 60 | A move of sinks was refused while Kafka's transaction markers were late. |
| `partitions --extended --seed 3 --rate 1500`, with a log | 14 | none |
| `local --seed 4 --rate 2000`, with a log, write groups and relays | 89 | One by the audit's own error: the region had two workers, and it expected the other one's standby to take over. |
| `local --seed 5 --rate 12000 --backlog-seconds 30`, with a log | 24 | none |
| `local --seed 6 --rate 2000 --rolling-upgrade` | 35 | none |

**The store outage without commits (seed 11).** Appends were exceeding their timeout several times a second, so `FallbackWrite` sent checkpoints to the store; the last timeout before the outage preceded it by about 0.2 s.
The workers kept appending, at the interval of 1 s for an absent leader, and nothing that was read after the first 0.1 s became visible until the store returned. One sink shard, which was behind, also failed to read its output from the store.
The likely cause: a fallback that the store wins is used at once, unlike a consolidation, and `LogVerifier` commits nothing that needs an object which the leader has not listed. This is read from the logs and the code, and has no test.
A fix would let the fallback keep its blobs until the leader has verified the object, and append them again otherwise.

With the job of the audit, whose keyed state is small, one savepoint took 487 MB. The cause was not examined.

## Threads of a restore

Seed 84 on SeaweedFS violated P4: a worker of 512m exceeded its memory when it took over all tasks. Each restoring task prefetched up to 16 deltas, each on its own thread.
Native memory tracking showed 78 threads become 425, their stacks reach 46 MB, and the category of direct buffers reach 23 MB. A directory store is usually too fast to start the prefetch.
The tasks of a worker now share one thread for each 2 MiB of state memory, and at least 32. The effect on recovery time was not measured.

The audit starts nodes without `bin/weir`, and so without its `GLIBC_TUNABLES`, which limit the allocator to two arenas. That matters more than the threads do.
Each figure is the peak resident memory of one run with seed 84 on a busy machine.

| | without the tunables | with them |
| --- | --- | --- |
| before | 516 MiB; 558 MiB with native memory tracking | 452 MiB with native memory tracking |
| shared threads | 504 MiB, with at most 226 threads in samples | 451 MiB |

## Network partitions on one machine

The audit had missed [the markers that a returning rack forged](bugs/rack-partition-loses-output.md), because it cut no link on one machine. `audit partitions` gives each process a network namespace.
A cut points a permanent neighbor entry at an unused MAC address, which drops packets silently and needs only `ip`.

With 50 transaction log partitions, one `RACK` fault against release 0.2.0 gave 178 duplicates in one run and no violation in another. A replaced shard probably reaches a current coordinator soon, and is then fenced.
With one partition, and its leader in the rack, seed 1 lost records of `Routed` after 7 forged abort markers. Seed 2 forged 6 commit markers without a violation, so one run does not prove a fix.

## Results of 0.1.0

The last three rows are from earlier builds, and the one on virtual machines is from an earlier job without the joins, the unkeyed sink and the combined window.

| check | result |
| --- | --- |
| `audit local --faults 60 --rate 5000`: seed 61; 1.8 million input records | no violation; P5 was checked in 2 outages |
| `audit local`: seed 51 with `--rate 5000`, and seeds 52 and 53 with `--rate 40000 --backlog-seconds 90`; 51 and 53 with write groups; 100 faults, 20.0 million input records | no violation; of P5, only that nothing is confirmed was checked, in 6 outages |
| `audit local --faults 100 --rate 5000`: seed 41 with write groups, and seed 42 with `--backlog-seconds 90`; 202 faults, 11 rescalings, 8.4 million input records | no violation; P5 was checked in 5 outages |
| `audit local --faults 10 --seed 33 --rate 60000 --backlog-seconds 60`: 11 faults, 28.8 million input records | no violation; P5 was not checked |
| `audit record --rate 10000` on 10 virtual machines: 377 faults in 30 minutes, 17.9 million input records per cluster | no violation of P1 to P5; for P6, one of 41,761 status samples showed an earlier commit after all logs were lost, which is since corrected |

The virtual machines ran two clusters side by side, one with write groups, each with 3 coordinators, 8 workers of 1g, a broker and a SeaweedFS store.
Every fault hit both: power loss of one machine or of all Weir's machines, two-way and one-way partitions, pauses, and kills with an intact, an old or an empty disk.
The broker and the store were cut off but never crashed, and the checker saw no memory samples.
