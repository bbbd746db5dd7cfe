# A restored combiner overtakes the rest of a partly sent frame

- **Found by** independent testing of c5f77139.
- **Symptom.** After one killed worker or one exception under backpressure, a window job committed up to 1,015 wrong totals of 1,500. In other runs every attempt failed on a corrupt frame, or workers ended with SIGSEGV.
- **Cause.** A window edge wrote its restored combiner entries to its channels in its constructor, and the task queued the checkpoint's unsent frames afterwards. The receiver joined fragments by their byte count alone, so it joined the start of one frame with the start of another.
- **Fix.** `OutputEdge` queues the unsent frames when it creates its channels, before a subclass or an operator can write.
- **Test.** `BackpressureSimulationTest`.
- **Cost.** None while the job runs.

## Wrong joins are errors

- **Fix.** From format version 5, a fragment has its offset and its frame's CRC-32C. Checkpoints and edge logs store fragments, so earlier versions keep the former layout, and the parts of a stored fragment keep its type.
- **Stored checkpoints.** A former fragment has only its frame's length. The receiver requires equal lengths that add up, a header at the start of each frame, and no header of a combiner's frame within one. A whole frame between two former fragments is accepted, since 0.4.0 read it correctly. The error names `job rewind` and an earlier savepoint.
- **Not detectable.** If 0.4.0 has already merged a wrongly joined frame into a window, and its channel is aligned again, the checkpoint looks intact.
- **Test.** `ChannelRestoreTest`, on both layouts, with and without an edge log.
- **Cost.** 8 bytes for each fragment, and one CRC-32C of a fragmented frame at each end. A frame that fits its window costs five comparisons.

## Why the simulator missed it

The bug needs a partly sent frame on a window's edge, and in the same checkpoint enough combiner entries to fill a batch.

- The simulated aggregations had accumulators of a few bytes and at most 300 keys. Their combiners were small, and a batch of such records is a quarter of its window. Large records went to other operators.
- A blocked task takes no records, so its second checkpoint empties the combiner. A restart at a random time rarely finds the first one.

| draw | seeds that show the bug |
| --- | --- |
| the random graph | 0 of 100, with 40 restored combiners and 18 channels that began with a fragment |
| accumulators of up to 8 KiB, slow workers and random restarts | 0 of 60 |
| also up to 24 results for each input record, and up to 16 KiB | 1 of 60 |
| also a restart right after a checkpoint with a combiner and unsent frames, and the check of fragments | 5 of 40 |

`CombiningJob` and `BackpressureFaults` are a scenario of their own, so the seeds of the other scenarios draw what they drew before. `tests/mutate` plants the bug, and the loss of each buffer.
