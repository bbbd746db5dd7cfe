# Sliding windows, sessions, joins and timers

The keyed store offers point access, and a drain of one namespace in key order. It has no range scan within a key, and a namespace costs a few microseconds.
Each operator had to fire in slices, checkpoint only what changed, and survive a rescaling in the middle of firing. Profiles are in [nexmark.md](nexmark.md).

## Sliding windows, window joins and co-groups

| option | writes for each key and pane | verdict |
| --- | --- | --- |
| one namespace for each window, as Flink does | size / slide for each *record* | not built |
| drain a closed pane into each of its windows | size / slide | not built: each copy goes through the delta log |
| carry a key's list of panes from window to window | size / slide, each as long as the list | not built |
| keep panes, and merge their sorted cursors when a window closes | none | chosen |

The hash tables are already sorted by hash, so the merge needs no sort, and the same scan is a merge join when the panes come from two inputs.
The price is that the store no longer tracks the position. `FiringPosition` does, for a key-group range, down to the pair within one key of a join.
After a rescaling, a task repeats the scan from the lowest inherited position and skips what each range has done.

## Sessions

A list of open sessions for each key makes a record cost as much as the list is long, and it is long whenever one input is far ahead of the watermark.
Panes as long as the gap avoid that: all of a key's records in one pane are one session, so a record touches one entry. Neighbors merge when the earlier one's timer fires.
Expired panes are dropped whole, so sessions write no tombstones. The same property lets the sender combine sessions.

Flink merges windows that only touch, and fires at the same instant, so a record exactly one gap later may or may not join. Here it starts a new session.

## Interval joins

Records lie in panes of the interval's length, so a probe reads two lists and expiry needs no timer. Results are emitted on arrival: the set is deterministic and their order is not.
Waiting for the watermark would fix the order, and add the lateness to every result's delay. One record's matches are emitted in one call, and spill if they exceed the credit.
An interval below 256 ms still reads 256 ms of its key's records.

## Timers

The first queue moved a due bucket of 4,096 ms into one namespace for each millisecond. That suits a million timers with one timestamp. Nexmark has two or three for each task and millisecond,
and a backlog made 200,000 namespaces at once; each checkpoint then walked all of them.

| option | verdict |
| --- | --- |
| put the timestamp into the hash, so that a bucket drains in time order | not built: timers with equal timestamps would form one cluster in the hash table |
| fire whole buckets of 64 ms | not built: a stalled watermark would hold timers that are due |
| a sorted set on the heap, stored in every checkpoint | not built: unbounded, and not incremental |
| that set as a write-back cache of the millisecond namespaces, below buckets of 256 ms, 66 s and 4.7 h that move only when they are next | chosen |

## Many open windows

**Problem.** Two million records, each in its own window, exhausted the heap of a 2g worker. A backlog of 864,000 windows stopped commits for over 15 s.
Each pane was a namespace on the heap; a rollback point kept it after it had fired; one call fired one window while the next stored 64 records; and a flush searched all before-images once for each namespace.

The last three had direct fixes. They do not help while a slow partition holds the watermark, since the windows really are open.

| option for those | verdict |
| --- | --- |
| pause the input at a namespace count | not built: the record that advances the watermark can be behind the paused ones |
| smaller heap objects for cold namespaces | not built: still linear, as is the manifest |
| keep distant records in buckets, and replay them | not built: an interval join must find them on arrival, and accumulators would not be merged |
| levels of namespaces, each 64 times as wide, with the pane in the key (`PaneTable`) | chosen: sessions and interval joins read by key on any level, and windows unpack a namespace when it is due |

A job with few panes pays two comparisons for each access.

## One operator

Tumbling aggregations and the other aligned windows had an operator each, with the same storing, watermarks and slicing. `WindowOperator` now has those, and only the reading of a closed window differs.
Merging cursors could serve a single pane too. Polling stayed, because the store then knows that the pane is about to disappear, and because stored positions remain valid.

The grid job's close was profiled in new JVMs (two workers, 2 million meters, up to three history values, CPU-time samples, a shared machine at a load average of 100, one run).
A window took 1.2 µs: 0.36 for JSON and the sink's batch, 0.27 to append to the history, 0.26 to read it, 0.17 to poll and 0.06 to score. The first close took no more CPU time than the next two.
That is 0.25 s for 8 million windows on 40 cores, so firing was not optimized further.
