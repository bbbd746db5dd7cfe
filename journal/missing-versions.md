# Versions that the log has lost

## Problem

A compacted topic keeps each key's current version, and a join needs the one at the record's time. A gap in the offsets names neither the key nor the record that replaced it, which can be anywhere up to the end of the log.
Kafka's cleaner (`LogCleaner.shouldRetainRecord`) removes a record if its key has a later offset in the cleaned range, or if it is an expired tombstone. It also removes aborted records and their markers.

## Which lookups stop

Only the last option was built. The others fail on the cases that `MissingVersionsTest` now has.

| option | result |
| --- | --- |
| every gap stops the source | No compacted table could be read. |
| lookups between the neighbors of a gap | Misses the time from the gap until the replacement, if another key's record lies between them. |
| all lookups up to the end of the log | Stops each replay over a table whose gaps are long past. |
| **by key, with the versions before and after the lookup** | A version that has survived the cleaning is right. Without one, the lookup is unknown between the gaps, and afterwards only if its key has a later version. |

So the join must have the later versions first, and the source holds its time at the gap until it has read to the end that the log had then. It reads that backlog without pauses, since the lookups wait for it.

## The rule

A lookup is unknown if a missing record can lie between its version and its time, and the log has a trace of that record's replacement. There are three traces:

| trace | why |
| --- | --- |
| The key has a later version before the partition's first repeated Kafka key. | It is the first of its Kafka key, [whatever the join's key is](bugs/other-compaction-key-hides-version.md). |
| The log has lost the lookup's version. | Its replacement [need not reach the join](bugs/dropped-replacement-hides-version.md). |
| The lookup has no version that is known to have survived, and lies between the gaps or before a later version. | The replacement can be an expired tombstone, or a running cleaner can have [passed the repeated key](bugs/new-key-stops-replay.md). |

Only lookups fail. The first version also failed the job when it found a lost version, which [stopped jobs that never looked it up](bugs/filtered-version-stops-resumption.md).

## How the joins learn of a gap

| option | result |
| --- | --- |
| a record on the versions' edge | It has no key by which a rescaling could move it, passes no keyed function, and changes the stored frames. |
| **the limits that each checkpoint merges and returns** | They reach every task. The source repeats a gap until all tasks of the joins acknowledge it, and only then releases its time. |

Sources and joins store their gaps in sections of their own, which release 0.4.0 ignores. A join drops a gap once no lookup can be that old.

## Retention

At a submission, a log that starts above offset 0 has a gap like any other. A key whose only version has expired looks like one that never had any, so a later lookup finds none, as the manual says.
A rewind would replace right rows by such ones, so after it every lookup without a version stops. A join keeps its deletions while it has a gap, since a pruned one equals a lost version. After such a rewind, that is for good.

## Limits

A replacement that a filter drops or the source rejects leaves no later version. The join [finds it by the offset of its own version](bugs/dropped-replacement-hides-version.md), and [not if it has none](bugs/unread-key-lacks-version.md).
The results of windows over a compacted topic are not checked.

## Cost

Without a gap, each lookup has two more comparisons, and each fetched batch of versions one more check of its header.

`benchmarks/grid efficiency --readings 10000000 --cluster '--workers 1 --threads 2'` ran alternately on 4 cores of a shared machine. Only its cold drain was measured, and commit 68a666c1 also has other changes.

| build | thousand readings per CPU-second |
| --- | --- |
| 0.4.0 | 254, 249, 290 |
| 68a666c1 | 269, 258, 309 |

A new job over a compacted partition of 90 MB reads it three times. Its first results took 6 and 5 s, against 3 and 3 s with 0.4.0, in alternating runs on 4 cores of a saturated machine.
The comparison of offsets and the scan from a transaction marker have not been timed.
