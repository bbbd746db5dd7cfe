# When to checkpoint, and how much to fire

**Problem.** A job checkpointed at its shortest interval whenever any record or heartbeat moved. No change coalesced, so the grid job wrote 77 to 140 bytes per reading to the store on real machines,
and an idle job sent 18 PUT/s. Four classes estimated the interval, and the 22 ms limit on firing windows switched itself off at intervals above 46 ms.

## The interval

| option | result |
| --- | --- |
| A longer fixed interval for a job with only windows. | Not built. Each close would wait for it twice: once for the watermark, and once for the output. |
| Progress that can fire a timer requests a checkpoint. | Not built. Heartbeats would keep an idle job at 40 checkpoints/s. |
| A source requests a checkpoint when its time closes a window, and the marker flushes. | Not built. Sources cross the close up to a heartbeat apart, so the last would wait for the first one's write. |
| **Only records request a checkpoint. Progress moves on a timer, and at once at a close.** | Chosen. Timers have a resolution of 100 ms while no record flows. |

The interval without a request follows the attempt's age, not the time since the last request. Otherwise each request would be followed by five more checkpoints.

Paths with stamps or offset frontiers still request a checkpoint for each record, even in front of a window: their reorder buffers advance with markers.
A backlog keeps 700 ms instead of a share of the time, because checkpoints carry the limits that align its sources. `efficiency.md` measured 3 ns per reading for 5 s. With 8 million keys, [it costs about 50](replay-profile.md#what-failed).

The bound of 30 s could hide a missing request. With that bound at 8 hours, the simulator's seeds 1 to 1,000 all finished.
One first reported a P4 violation, because the simulator's ledger added up the channels of two jobs with the same attempt number.

## The alert region's shortest interval

Heartbeats release the readings every 20 ms, so with 25 ms between checkpoints a release often just misses one. The grid job now asks for 10 ms, which also puts its fetches 4 ms apart instead of 8.
These are single runs of `benchmarks/grid delay --duration 65` on an otherwise idle machine, with unverified output. Delays are in ms.

| interval | alert p50, p99 | acknowledgment p50, p99 | closes | steal time, s |
| --- | --- | --- | --- | --- |
| 25 | 49, 126 | 6, 34 | 2 | 46 |
| 10 | 37, 85 | 5, 13 | 1 | 3 |

The closes and the steal time differ, so only the medians are comparable. At 10 ms, the markers took 1 ms at the median, the write 4, Raft 6 and the publication 1.
In a third run, 5% of the readings raised an alert. The largest delay was 128 ms in the 49 s until the alert worker was killed, and then 1,109 ms.

Not built: answering a proposal once a majority has confirmed the leader's term, before the entry is synced. It would take the sync off the path,
but recovery compares its base with the log's committed checkpoint to detect a store or a checkpoint log that has lost data.

## The budget

| option | result |
| --- | --- |
| Feedback on a checkpoint's duration. | Not built. It has no baseline in a job whose other checkpoints are large deltas. |
| Feedback on the sinks' unpublished bytes. | Not built. That integrates the error, and can leave the publisher without work. |
| **1.5 times the slower of the measured write and publish rates.** | Chosen. Deltas measure the write rate before the first close. |

A small transfer measures mostly latency. A budget of the rate alone would then shrink the next transfer, and so on to zero. The factor, a smallest sample and a lowest rate prevent that.

## What failed

- **Lag and rate had different units.** A file's lag is in bytes, and the rate was in records. A requested marker arrives while the source is in the middle of a block, so a few unread lines looked like a backlog.
  A job that copied 100 rows/s committed 240 checkpoints in 150 s, against 860 before, which the same error already slowed. With both in offsets, and no rate taken from an idle interval, it committed 2,425.
- **The estimate of a replay's remaining time cannot replace the sources' report of its end.** The first rate includes the job's start. Nexmark query 7, with 20 million events, then waited out 700 ms, and fell from 61 to 26 million events/s. The report is back; that was not timed again.
- A relay held bundled frames until their markers came, and a link held a full frame that a marker had overtaken. Both relied on the next checkpoint, and now flush.
- An immediate request for the first record after a pause did not bring the mean acknowledgment delay of sparse input under 100 ms, and would add a checkpoint to each stall.
  Random records often follow each other within the pause. A token bucket, of five records and one per second, meets that bound. It applies only to a source whose records could become output directly.

## Measurements

All runs shared a 32-core machine with builds and tests. *Before* is cbccb7f.

| an idle job on 4 workers, one run of 20 s | PUT/s | GET/s | USD per 30 days |
| --- | --- | --- | --- |
| before | 17.7 | 21.4 | 266 |
| interval rule | 0.3 | 11.4 | 17 |

Backlogs, at a load average of about 100, without the report of a replay's end. No difference in CPU time exceeds the noise.

| millions per CPU-second | before | interval rule and budget |
| --- | --- | --- |
| grid with the broadcast join, 40 million readings, one run: cold; warm | 0.35; 0.87 | 0.34; 0.90 |
| Nexmark from the generator, range of three runs: query 3 | 7.5-11.2 | 5.5-12.4 |
| query 5 | 2.46-2.51 | 2.48-2.72 |
| query 7 | 12.9-16.3 | 15.0-17.4 |
| query 8 | 8.0-8.3 | 8.4-8.7 |

A comparison of a single region's alert delay was void: the output was exact, but the load generator fell 25 to 40 s behind its schedule.
