# Checkpoint regions

## Problem

An alert of the grid job depends on 72 offsets and a small table, and waited for a checkpoint of all windows on all machines.
Two jobs would avoid that, but would acknowledge input separately and change their code at different offsets.

## Decision

A region is deployed like a job: it has its own id, store prefix, supervisor and attempts, and the marker protocol is unchanged.
`JobSupervisor` makes the regions one job. Connectors see the job's id, and attempt numbers rise across regions, so a sink that moves keeps its progress and fences its former writers.

| question | chosen | not built, and why |
| --- | --- | --- |
| Stored records | One object holds the records of all regions. Each region fences its attempt and waits, and one write changes them all. A new leader restarts fenced attempts, which is the whole recovery of an operation. | A record for each region needs an intent record and its replay. The price of one object: a small region's recovery rewrites the wide region's placement. |
| Reaching equal offsets | Aligned checkpoints repeat, with the last round's highest offsets as limits, until the committed offsets are equal. Limits are advice that expires. | Pausing, reporting and resuming each source task puts per-task messages on the coordinator, and makes safety depend on their order. |
| Stopping one partition | The task discards records beyond the limit, and opens a new reader when it needs them. | A pause method on `SourceReader` would exclude existing connectors. |
| Moving state | The coordinator assembles an ordinary checkpoint under the receiving prefix. Copied files get its id, because a collector that is still running deletes unknown files with old ids. | Tasks that read another prefix need pins that outlive leaders, and savepoints of several checkpoints. |
| A new partition's start time | Each copy proposes its own time in a checkpoint, and all take the maximum once those have committed. Taking it again gives the same value, so the coordinator stores nothing. | An internal repair would restart all regions. |
| `reset-time` | A trial attempt restores the state with the repair and writes nothing. All regions apply it only if none refuses. | Applying it to each copy lets a window refuse in one region only, after which the copies disagree about late records. |

A copy of a source takes its rules from the whole job. Otherwise, a region without the join would reject tombstones, and would treat a time jump and a raised lateness differently.

## Tests

Each release of the simulator's `RegionJob` has other regions and another kind of join, and divides one source's records differently between two sinks.
Their union must hold each record once. A failing seed of each planted bug, when it was added:

| bug | seed |
| --- | --- |
| acknowledging one region's offsets | 0 |
| an upgrade at unequal offsets | 11 |
| a savepoint without a region's channel state | 271 |
| each region keeps its own start time of a new partition | 16 |
| a join that becomes a broadcast join does not sort its waiting records | 19 |

Expiring limits did not suffice when the majority was lost during a cut: a window task waited for a snapshot that the halted root never started. A halt now expires too.
The leader then finds a later base than the cut's, and treats it as any other unaligned checkpoint.

The grid job of 0.1.0 was upgraded to regions under a load of 10,000 readings/s, and a savepoint of it was restored in another cluster. Both outputs matched the oracle.

## Equal offsets are not enough

The first cut compared only offsets. A source's time also waits for a partition count, which Kafka answers asynchronously and the simulated source answered at once.
So one copy of a temporal join could still hold a record that another had released, and a sink that moved between them lost or repeated it.
A review predicted this. With counts delayed by up to a second, 12 of 387 seeds failed, one of them without any fault.

The cut now also compares each source's time. Holding an aligned snapshot until the count arrives was not built: an unreachable broker would then block every stop and rescaling.

## A raised lateness

Each source task took its own watermark as the timestamp floor. Copies with different task counts then rejected different records, and 3 of 30 seeds lost one that neither region published.
A source whose lateness rises is now restored as after a rescaling, so every task takes the lowest watermark. That also gives a broadcast join the least pruned versions, which the lower floor needs.
The price is a restore from the store. A floor for each partition was not built, since each record would load it.

The test first passed on the faulty code for 150 seeds: `checkCompleteness` only queued its violation for the simulator's next event, and the test had none. It now throws.

## Limits

- A partition that appears during a coordinator outage is not read until the outage ends. The simulator first required that it is, and seed 1475 showed the conflict with committing its start time.
- A release that fails in one region after another has committed can be rolled back only with `--allow-unequal-offsets`, and only to the same regions.
