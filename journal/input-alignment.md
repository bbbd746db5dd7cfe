# Backlogs whose inputs are far apart in event time

A day of feeder events is read in seconds, and a day of readings in hours. The temporal join kept each key's whole history as one list, decoded on the heap,
and emptied its cache when that was full. With 24 h of events, most lookups reloaded a history. One key with 20 million versions exhausted the heap.

## Histories in segments

| option | verdict |
| --- | --- |
| the join stops accepting versions that are far ahead | not built: it blocks the source's other consumers and the other join tasks, and a silent partition makes that permanent |
| spill future versions to a queue, and apply them when records need them | not built: a silent partition of the records stops pruning, and the applied history grows again |
| store a history as segments of 32 to 64 versions, with an index of their start times | chosen |

A lookup loads one segment. A full cache first drops segments and keeps each key's latest result. The first segment is the list of format version 1, so old state needs no migration.
The index of one key stays on the heap, at 12 bytes per segment.

## Pausing

Segments bound the memory, but each broadcast task still stored all events before it needed them. Each source task with a backlog now reports a limit with its
snapshot. The limits merge up the checkpoint tree and return with the next trigger, so alignment adds no message.

| attempt | result |
| --- | --- |
| pause for an interval if the time at the last snapshot was beyond the limit | reacts after two intervals of 700 ms, in which a task reads hours of events |
| pause as soon as the time passes the limit | two equally fast tasks paused each other in turn, since a pause lowered the measured rate and so the next limit: 7,100 of 10,000 records in the simulator's test |
| keep the rate from before a pause | passes that test |
| compare the lowest time of the partitions with a backlog | paused a task whose second partition was not yet fetched. The join filled its 256 MiB and waited for 9 s: 2.0 instead of 4.6 million readings/s in one run of three |
| compare the lowest time of all partitions | chosen |
| derive the lead from the latest interval alone | When that fell from 700 to 25 ms for a moment, two equally fast tasks paused each other again, and read 350 instead of 500 records/s in the simulator. The largest advance now holds for 3 s. |

No limit exists until a task has measured its rate, and the task that sets it is exempt. So a source can still lead by what it reads in about three intervals, whatever the backlog's length.
Partitions within one task are aligned only by their reader: Kafka's by batch timestamps, and files not at all.

## The first limit

A replay in which log time advances by a day each second took 5 s instead of 0.8 s in some runs. A log of each task's limits showed why.
A task without a rate led by a fixed 10 minutes. If one task had read a record at the first snapshot, that limit paused the other seven at their first report, so they measured a rate of 0, and led by 30 s.
From then on only the slowest task read, and each change of that task took two checkpoints of up to 700 ms. The 2 s interval of long replays had no part in it.

| option | verdict |
| --- | --- |
| a longer fixed lead | not built: a log with fewer records per day exceeds any |
| measure from a task's first record | not built: the first snapshot can follow it by a millisecond, and then pauses all tasks for an interval |
| extrapolate the rate over pauses and short intervals | not built: one fetched batch would count as the rate of a whole interval |
| set no limit until the task has read its backlog for a whole interval without a pause | Chosen. A faster source can lead by one more interval at the start of a backlog. |

The query `days` of `benchmarks/workloads/nexmark/compare` ran on 4 cores of a machine with a load average of 34 to 50, in three clusters for each rule and size, which alternated. Each run's output was verified. Cells are seconds: the median and the range.

| events | runs | fixed first lead | no limit before a rate |
| --- | --- | --- | --- |
| 12 million | 18 warm | 1.98 (0.60-5.53), 8 of them over 3 s | 1.18 (0.76-2.14) |
| | 3 cold | 6.06 (5.63-6.22) | 6.45 (5.74-6.49) |
| 48 million | 6 warm | 5.18 (3.05-7.58) | 3.34 (2.48-4.40) |
| | 3 cold | 6.11 (5.47-8.51) | 8.50 (7.64-10.41) |

The cold runs gained nothing, and the larger ones were slower in two of three pairs. Six more cold pairs of 48 million events, without verification, did not repeat that difference of 39%. Both builds were 1d1263c1, one with the former rule.

| rule | seconds, with the submission | CPU seconds |
| --- | --- | --- |
| fixed first lead | 18.9, 15.2, 12.7, 9.1, 9.7, 18.0 | 31.3, 31.0, 28.3, 28.8, 30.7, 32.9 |
| no limit before a rate | 19.2, 17.1, 10.0, 9.2, 10.4, 19.6 | 33.3, 30.7, 30.5, 29.8, 33.9, 33.3 |

Other load doubles the duration of either build, which covers the first result. The chosen rule took 4% more time in the median pair, and 5% more CPU time. A profile of the last pair attributes that to no term: none differs by more than 0.6 s.

In a backlog of recent records, the interval doubles from 100 to 700 ms, and the next two intervals then exceed a lead of four. In the simulator, equally fast tasks lose about 0.7 s once. A lead of six intervals would avoid that, and let each faster source store half as much again.

## Measurements

The grid job read 36 million readings on 2 workers with 2 threads each, with and without 24 h of later feeder events. The two alternated in one cluster, after one warm-up pair.
Other work shared the 32 cores, and the output was not verified. Figures are million readings/s.

| build | load average | join | short backlog | 24 h |
| --- | --- | --- | --- | --- |
| first attempt | 25 to 44 | broadcast | 6.69, 7.00, 5.79 | 5.53, 5.18, 5.27 |
| | | keyed | 4.04, 3.89, 3.60 | 4.05, 3.60, 4.04 |
| fourth attempt | 80 to 106 | broadcast | 5.29, 5.25, 4.61 | 4.53, 4.68, 2.01 |
| | | keyed | 3.29, 2.61, 2.78 | 2.94, 3.00, 2.78 |

With segments alone, one run of the broadcast join over 12 million readings took 9 s instead of 3. The chosen rule was not timed.
