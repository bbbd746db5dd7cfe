# A record is processed at its own time, or is a reject

## Problem

Release 0.3.0 gave a record another time wherever its own did not fit. Five scripts showed wrong output without any reject:

| input | result |
| --- | --- |
| no `EventTime`; Kafka timestamps 2 s out of order | minute counts of 58 and 62 instead of 60 and 60 |
| no `EventTime` on a file | all rows in the window at the epoch |
| `ofLogTime()`; 4 records dated a day ahead | the next 270 correct records in that day's window |
| `ofLogTime()` with an idle timeout; a producer pauses | its buffered records in the window of the wall clock |
| one version dated a day ahead | joined at once in a fresh log, and never in a log that is 3 days old |

The last row has a second cause. The [jump filter](time-jumps.md) read the wall clock and the submission time, so a replay differed from the live run,
and regions needed a log of decisions in the store to agree. Seven known issues were left, each with a proof that no rule is right for two inputs with the same prefix.
All those proofs assume that the ambiguous record must be processed, or that its window must close.

## Decision

The ambiguous record is a reject, and the ambiguous window waits. The filter is a function of a partition's entries and idle times.
One check in `SourceEmitter` enforces the rule for held records: one whose time exceeds its decided log time is `FUTURE`. So it also covers the decisions that 0.3.0 stored.

| question | options | choice |
| --- | --- | --- |
| a jump at the end of the log | confirm it by the clock; wait for 3 successors; wait for 1 | 1, for those that needed none. With 3, the four rows of the tutorial would close no window. Two misdated records among a partition's first 16 steps now confirm each other, which makes their successors `LATE`. |
| a first time in the future | compare with the submission; treat it as any first time | The submission time is a clock. |
| a refuted jump before a join | reject all; keep all; keep those that the reporting interval explains | The third. Rejecting all loses the punctual readings of a quarter-hourly feed to one delayed meter. Keeping all blocks ordered output for a year after one wrong year. |
| a refuted version beyond that | keep its time, since it delays nothing; reject it | Reject. The key's next version would replace it without a trace, and a second rule would be needed for sources that are both records and versions. |
| a refuted jump before a sorted function | keep its time until its key's next record overtakes it; reject it | Reject. The first guess was to keep it, as 0.3.0 did behind one shuffle. But the overtaken record enters the function's state at the earlier time: a concatenation gave `abc` a minute after the start, although `a` was dated 2 hours later. |
| a log time from an idle timeout, a discovery or a repair | reject every record behind it; only those that would take it | Those that would take it: versions and records of `ofLogTime()`. The others keep their timestamps within the lateness. |
| files of one row each | let a later file confirm an earlier one; a declaration | `withoutJumpConfirmation()`. The inference needed 140 lines and had three known issues. |
| regions that an earlier release left at unequal offsets | read the stored decisions and refuse only if one lies ahead; refuse all with a source that confirms jumps | All. A refutation before a sorted function stored no decision, and yet was a substitution then and is a reject now. `--allow-unequal-offsets` continues. |

### Versions out of order

A version takes effect at its log time, which is up to the lateness after its own. This first remained as a documented exception, but no user had declared it.

| option | result |
| --- | --- |
| join by own times | Not built. It delays every join by the versions' lateness, changes the results of stored jobs, and is wrong for a running total, which also reflects later records. |
| reject the version | A source that also feeds a window would lose records within its lateness, silently where a job discards its rejects. |
| refuse a version source with a lateness at submission | It gives the earliest notice, but also stops every job whose versions are in order, and whose results are right. |
| fail at the first version that would move, unless the source declares `withVersionsAtLogTime()` (chosen) | One comparison in the source. The record stays unread, so the job continues exactly after the update. |

## What cannot be detected

Enough misdated records in a row equal a real pause, so they are confirmed. Wall clocks that are all ahead equal a silence. In both cases the correct records that follow are `LATE` rejects, and `reset-time` ends that.
With `ofLogTime()`, those within 5 minutes get the confirmed time, as that declaration says.

A position identifies a log by a bounded prefix or batch. A new log that repeats some records of the former one thus equals one whose producer has sent equal records again, and both count them.
Such a partition first kept its log time as its own: a recreated topic with 100 older records put them all into the open window, 160 for 60. That time is now imposed, so they are `LATE`.

A prototype rejected every record of a replaced log up to that time, also within the lateness. It passed `PositionRepairTest`, and was not kept: it rejects the new records of those times, which fails a job without a sink for rejects,
and it misses a repeated record with a new timestamp. A digest of the former records cannot separate a repetition from an equal new record either. Only an identifier in the record can, which Weir does not know.

No rule removes the timing from an idle timeout. Take two runs with one log, in which a record is appended before the timeout in the first, and after it in the second.
The second must close the window before the record exists, or the timeout has no effect. The first cannot know that, and must accept the record, as a job without a timeout does.
An added partition is the same case: windows close before it exists. Equal results need the silence in the log, as heartbeats, or a fixed set of partitions. Both exist, so nothing was built.

## Evidence

`EventTimePropertyTest` compares a live run, with other clocks, pauses, restarts and regions, with a replay, and checks the replay against the records' own times.
On 0.3.0, with `withinLogTime` in the place of `ofRecordTimestamp`, 9 of its 24 seeds fail: 4 with a replaced timestamp, 3 with a wrong version, and 2 with a live run that differs from the replay.
This rule passes those and 300 further seeds.
