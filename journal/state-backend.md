# Keyed state

**Problem.** 2 million updates/s on 8 million keys, 20 checkpoints/s, and windows that close together. A stock RocksDB did 70,000 updates/s per core in an earlier probe.

**Choice.** One off-heap table per namespace, a delta per checkpoint, and sorted runs written in the background. The table uses ordered linear probing, so a scan is sorted
and neither a flush nor a drain sorts. After a flush, the few newer entries are applied to the frozen table, which becomes active again; a hot window thus has one layer, not one per flush.

**What failed.** Inserting in sorted order into a small ordered table puts every key into one cluster. The restore path reserved slots for that reason, but a window close
appends history in the same order and was overlooked. Probing was quadratic:

| | largest alert delay at a window close |
| --- | --- |
| linear probing, 500,000 readings/s | 3,507 ms, 3,611 ms and 5,341 ms |
| linear probing, 2 million readings/s | did not catch up; run abandoned |
| galloping search in long clusters, 2 million readings/s | 2,916 ms and 2,079 ms (see `alert-delay.md` for the rest) |

The files below the tables are the subject of `cold-tier.md`.

## Resident memory

**Problem.** Under repeated recoveries, workers of 512m reached 575 MiB. Raising the JVM's reserve from 192 to 224 MiB was a guess, and did not fix it.

Native memory tracking showed a worker without tasks at 520 MiB, of which the JVM had committed 263: heap 170, code 30, metaspace 23. The class loaders were not the cause, since metaspace stayed at 23 MiB.
The compilers' arenas had peaked at 51 MiB, and the JVM starts up to 12 compiler threads on 32 cores. glibc keeps what a thread frees in that thread's arena, and a recovery briefly runs up to 90 threads.
The audit starts its nodes without `bin/weir`, and so without the launcher's limit of two arenas. It was left so, as the harder case.

Each row is one run of `audit local --seed 1`, with the JVM's processor count set to 32 and 256 arenas:

| | faults, records/s | `--worker-memory` | peak resident memory |
| --- | --- | --- | --- |
| before | 45, 20,000 | 512m | 532 MiB |
| compiler threads by memory, shorter log, `MemoryGuard` | 45, 20,000 | 512m | 408 MiB |
| the same with 12 compiler threads forced | 35, 30,000 | 512m | 435 MiB |
| the same on smaller workers, so that the guard acts | 35, 20,000 | 384m | 341 MiB, with the guard's threshold at 336 |

The peaks are from samples of the high-water mark about 9 s apart; the audit's own check failed only in the first run. The third row suggests that the compiler threads were the smaller part.
The shorter log and the fix of the spilled reorder buffer came with the same build, and were not measured apart. In the last run the guard trimmed 18 times, and six sampled trims returned 5 to 33 MiB in 8 to 20 ms.

Rejected: a still larger reserve, which takes memory from every worker for a peak that few have; and the JVM's periodic trimming, which would split the tables' huge pages on workers that are far from their limit.

## Restoring more than fits

**Problem.** A restore replayed all deltas into memory, and could flush only at a later checkpoint.

| option | outcome |
| --- | --- |
| Let a load wait for memory | Rejected: after a rescaling no checkpoint happens until all tasks have loaded, so nothing would free any. One task can also exceed the budget alone. |
| Flush to the store during the load | Rejected: a loading task takes part in checkpoints that do not announce those files, so the collector would delete them. |
| Spill to runs on local disk | Chosen. The deltas stay the durable form, so no format changes, and a damaged spill file only repeats the restore. |

`StateEvictionTest` restores 9.6 MB of deltas within a budget of 1 MiB. The spills of a namespace merge like a binary counter, because each run costs a reader one segment of heap.

## The cost of a rescaling

A profile of 4 to 16 workers, with the cluster on four cores, showed each new JVM using 5.2 CPU-seconds before the job halted and about 3 between the deployment and its first commit.
Twelve of them thus need 15 s and 9 s of four cores. The largest part after the deployment was the replay of 15 to 35 MB of deltas on each worker, for a few MB of state.

| CPU time to restore two quarters from 15 MB of deltas each | |
| --- | --- |
| first time in a JVM | 1.3 to 1.9 s |
| third time | 0.24 to 0.30 s |

Two changes reduce that work. A new task skips other tasks' entries instead of building the former task's whole table, which the profile above already includes, and a log is flushed from 4 MiB on instead of 16.
Larger tables are not affected, since their log may grow to their own size.

**They did not reach the target.** Afterwards, at a tenth of the rate, a worker read 1 to 10 MB, but the last one still started 10.6 s after the deployment, against 12.0 s before.
With only two new workers it was 5.9 s, on four cores that were also compiling for seven young JVMs; between warm workers it was 0.4 s. So the cost seems to be cold code in general, and the replay only where
that showed. Not tried: an ahead-of-time cache of classes and profiles, and running records or synthetic deltas through the warm-up's tasks.

A wrong lead: one run had delays of 2 to 8 s without any new JVM. Its broker and load generator had two cores, and the producer's own confirmations were as late.

## Snapshots and cold namespaces

A profile at 200 history slots showed each snapshot listing all namespaces several times to sum their memory, for about 1% of the CPU time. Vuona has 2,688. A store now keeps the set of namespaces that are in memory.
The gain is below the noise at 200 slots, and was not measured at 2,688.
