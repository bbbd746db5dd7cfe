# The order of updates

## Problem

A running count behind a second `keyBy` ended on a stale value, without any fault. It counted in arrival order, and the sink then sorted its results by input offset for P3.
Of 12 million rows, 4.8 to 4.9 million did not follow their key's previous count. The same happens behind one `keyBy` if the sink's key is coarser than the operator's,
and whenever updates pass a further shuffle or a temporal join. `UpdateOrderTest` draws such graphs, and 22 of its 60 seeds failed.

## Options

Only the last was built. The others fell to counterexamples.

| option | why not |
| --- | --- |
| Drop the offsets of stateful results | A deduplication by id before a sink keyed by meter loses P3. |
| `inSourceOrder()` by default | Right only if the sink has the operator's key. It breaks a two-level rollup, whose second level would sort the first one's updates. |
| Let the sink merge both orders | They can form a cycle. Key A takes offset 10 of partition 0 and then offset 5 of partition 1; key B takes 7 of partition 1 and then 3 of partition 0. |
| One total order by log time | A silent partition stops all output. |
| One total order by stamps | Chosen. |

## Stamps

A source, window or interval join stamps a record with the id of the next checkpoint and an ascending tick. A stateful process function takes its input in stamp order,
and appends an index to the stamp of each result. Every later merge therefore reproduces both the offset order and each operator's emission order.
Each marker raises the frontier, so a silent partition delays nothing. Only paths through stateful results have stamps; the grid job has none.

A flag in the record's length marks the stamp, so stored records without one stay readable, and leave first. The plan does not list the merge, since a changed plan cannot restore channel state.

## What failed

- A partly consumed run on disk was copied into each checkpoint, and its own blob was no longer referenced. The collector deleted it, which the simulator found. The remainder now replaces the blob.
- A sink first waited for the stamps of all its edges. With a union of running totals and joined records, one record that waited for its version held back all partitions, and `ReleaseUpgradeTest` hung.
  On a branch without updates, the last consumer now waits only for offsets.
- That delay remains where the join and the stateful operator are on one path. A new stamp at the join's release would avoid it, but its tasks release in different checkpoints, which breaks P3.
  They would have to agree on the versions' time for each checkpoint.

## Cost

Three alternating rounds on a busy, shared machine with 32 cores. The counts read 12 million JSON lines with 10,000 skewed keys into a file sink, on 2 workers with 2 threads, timed from the sink's first file to its last write.
The grid job ran as `benchmarks/grid efficiency --readings 30000000`, with verified output.

| job | before | with stamps |
| --- | --- | --- |
| count behind one `keyBy` | 9.2, 7.0, 14.1 s | 7.7, 7.0, 8.4 s |
| count behind two | 8.8, 7.9, 10.9 s, all wrong | 6.3, 7.8, 7.7 s |
| grid, cold, thousand readings per CPU second | 248, 243, 238 | 245, 237, 236 |
| grid, warm | 566, 557, 548 | 601, 524, 516 |
