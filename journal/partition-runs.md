# Partition runs, so that a replay's keys repeat

**Problem.** In the replay of 8 million meters, the shuffle, the window table and the delta took 550 ns of 1,650 per reading ([the profile](replay-profile.md)).
A source task sees 500,000 meters and its combiner holds 150,000, so the combiner turned itself off.

But each of the task's four partitions has only 125,000 meters. The reader changed the partition after each fetch of 4 MiB, which is about 100,000 readings: just before the keys would have repeated.

## Options

| option | verdict |
| --- | --- |
| a combiner that is keyed state, with deltas | Not built. It would hold all keys, but doubles the memory of open windows. |
| a combiner of 48 MiB | Not built. A worker's buffers do not have that for five tasks, and each checkpoint would empty or store it. |
| read one partition for a long run | Chosen. It needs no memory, and changes only the order between partitions, on which no result depends. |

A run ends after 4 s, or half a pane ahead of the oldest backlog, so no further pane opens. It applies only to backlogs that are over a minute old, and only if aggregations of aligned windows and sinks are the source's only consumers:
a keyed join or a sorter would have to store the lead. A broadcast join runs in the source's task, whose reader defers the records that are ahead of the versions. A topic that is not partitioned by the window's key gains nothing.
The time of a task now advances in steps, so the limit that it sets for other tasks includes the lead that its partitions really have.

## Each change's gain

The benchmark at a quarter of its size: 25 million readings of 2 million meters in 16 partitions, on four workers with one thread each, so that a task has the same keys and partitions.
Each row is one warm replay on 4 cores of a busy machine, and includes the rows above. *Affected terms* are the combiner, the shuffle, the window table and the checkpoints' deltas and writes.
LZ4 did not change, and shows the machine's speed.

| build | shuffled, % of the readings | affected terms, ns | LZ4, ns | their ratio |
| --- | --- | --- | --- | --- |
| before | 99, 98 | 659, 583 | 130, 120 | 5.1, 4.9 |
| runs of up to 2 s | 45 | 454 | 122 | 3.7 |
| checkpoints up to 2 s apart | 42 | 388 | 108 | 3.6 |
| runs of up to 4 s, a full table keeps its entries, and a short sample does not end the combining | 30 | 381 | 122 | 3.1 |

- **The interval.** An earlier attempt to wait 2 s had no effect, because some task requested a checkpoint. It was the source of the join's versions, which is always paused ahead of the readings, and asked for new limits at once.
  Its lead lasts four intervals, so it now asks after two. Any other request, such as that of output, still starts a checkpoint after 700 ms.
- **The full table.** With random keys, a table that holds 80% of them fills after 1.6 records for each key, so emptying it then merges only two records into one. Keeping it merges 80% of all further records, and the others pass.
  It is emptied when misses outnumber hits, as they do at once in the next partition.
- **The sample.** A snapshot just after a flush saw only distinct keys, and turned the combiner off for a whole interval.

A log of the flushes then showed 1.3 million readings for 151,000 entries in a whole run. The rest was sent at snapshots just after a change of partition, and in the ever shorter intervals at the end of the backlog.
A snapshot may store 16 bytes for each record of its interval, and now also counts those before a flush.

[The profile](replay-profile.md#with-partition-runs) has three alternating runs of all changes together. With the last one, 21 to 31% of the readings were shuffled.

## Smaller changes

| change | own gain |
| --- | --- |
| A source that feeds only sinks fetches a replay in full requests, instead of what it processes in 50 ms. | The alert region's fetches: both regions' term fell from 98 and 101 ns to 63, 78 and 70. In Nexmark's q0, from 114 and 164 ns to 69. |
| The slow path of a version lookup is not inlined. | One compilation of it had taken 4.6 s, which was 186 ns per reading in one of two warm replays. In later warm replays, no method took over 0.6 s. |
| Methods that run once for each request or frame are not inlined. | Their compilations had taken 0.2 to 0.6 s each. Not timed by itself. |
| The compiler's patterns of batch methods name no class prefix. | Matching all patterns fell from 1.3 to 0.7 s of a cold replay. |
| A Kafka record reserves its bytes once. | Batches without zstd in q0: 86 to 60 ns, on different runs of a busy machine. |
