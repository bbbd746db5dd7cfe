# Starting inside a log, and rewinding

## Problem

Starting at another consumer's offsets took a `set-position` for each partition, 68 commands for the grid job, and the first windows were published with part of their records.
A backward `set-position` used to feed records into state that already had them, at the partition's old log time. The first fix refused it while state includes the records, and left
new operator ids and a new JAR as the only way on. It also applied in each region separately, so one could refuse what another took.

## Where a start is resolved

| option | result |
| --- | --- |
| in each reader, as Kafka's `auto.offset.reset` | `latest` differs between regions, and between attempts before the first checkpoint. |
| as repairs that the submission adds | A task can refuse a repair after the submission has succeeded, and nothing carries the skipped time to the windows. |
| **at planning, as an entry of the plan** | The plan is durable before any task runs. Each region resolves for itself and the leader keeps the first result, so planning needs no further round. |

An update before the first checkpoint has no previous plan, so it takes the entry of the deployed one.

## Which windows are incomplete

Replaying them whole would need two positions in one source, since the other consumers must not see the replayed records. Withholding needs one number: the latest timestamp of a skipped record.

| option | result |
| --- | --- |
| the first record after the start | It does not exist for `latest`, and under disorder it is no upper bound. |
| `ListOffsets` for the largest timestamp | It covers the whole log, and not a prefix. |
| **a binary search with `ListOffsets` by timestamp** | Exact for the log's own timestamps, in 62 requests to each leader. Partitions drop out as the bound rises. |
| the last 1,000 offsets, decoded, plus the lateness | Built first for times in the values, which no index has. It is a sample: one record ahead of 1,000 late ones gave a partial window without an error. |
| **all skipped values up to 128 MiB, or a declared skew** | The scan is exact, and the limit keeps it within the timeout of planning. Beyond it, the user declares the skew against the log's timestamps, and the search applies. |

A declared skew that was too small gave partial windows. So [the newest records are read](bugs/declared-skew-cuts-window.md) in spite of the declaration. Their times beyond it are [ranges of their own](bugs/misdated-skipped-record-withholds-windows.md), since one later bound withheld complete windows.
A start before a stateful function is not refused: its output equals that of a run over the declared input, and a refusal would stop every such job that starts at `latest`.

A worker's warm-up plans the job too. It resolves no start, or each worker would repeat the scan.

The bound passes through later windows and interval joins by their lengths. A withheld session can last for ever, so a window behind sessions is refused.
The guard wraps the window's function and leaves the operators alone: a withheld window is aggregated and then discarded, and records cost the same as before.

## How a rewind drops state

| option | result |
| --- | --- |
| a repair for each source and each operator | Repairs apply by region, and each operator would need code to reset itself. |
| a generation number in the plan, compared at the restore | Every rule and restore that looks an operator up in the base would have to compare it. |
| **other ids in the base's plan** | The planner and the tasks already handle removed and new operators. One record changes all regions, and no cut is needed. |

Sinks keep their progress and staged output. Their ordering buffers and input channels are dropped: these hold offsets that the sources have left, and in a mirrored log might never reach again.
That also lets a failing job be rewound, whose last checkpoint has channel state.

A rewind to a time that a lagging job has not reached would skip records. The leader therefore reads the stored offsets once the attempts are fenced, and refuses a forward move.
Channel state is the same gap behind the source: a failing job without state lost the acknowledged records in its channels. Their offsets are not stored, so any channel state is refused without an override.

Keeping the history of a window function while its windows are replayed was rejected: the replayed windows would enter it twice.
