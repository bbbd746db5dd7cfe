# One threshold confirms every jump

## Problem

The [jump filter](time-jumps.md) of 0.4.0 had a threshold of four records, and six ways around it. Each was added for a real log, and each had a log for which it was wrong.

| exception | served | wrong for |
| --- | --- | --- |
| two records confirm a first time | short logs | two misdated first records: all later ones `LATE` |
| two confirm a short jump among the first 16 steps | the tutorial's four rows | two misdated records among those steps |
| two heartbeats confirm a short jump | a closing heartbeat | two misdated heartbeats |
| 3 or 16 refuted runs confirm a jump | a stopped clock | scattered misdated records beside equal timestamps |
| one record refutes a first time | a misdated first record | a delayed second record |
| a first time and 999 malformed rows confirm it | bounded memory | a misdated first row |

## Decision

All six are removed. Only four consecutive jumps confirm a time, so at least one of them is correct whenever fewer than four misdated records follow each other, and the lowest is safe.
Where a refutation can reject a record, it needs four consecutive records too. [The rule](../docs/internals/event-time.md#jumps) has the details.

| question | options | choice |
| --- | --- | --- |
| a stopped clock between batches with one timestamp | ignore records that repeat the log time; lower the 1,000 records; let the 5 s span two sequences of four | The third. The first confirms scattered misdated records again, and the second one batch of a wrong producer. Both sequences must have the count, and the reporting interval must explain the first. |
| stopped clocks in the majority, or fewer than four correct records in a row | infer it from the refuted runs; wait | Wait. That log equals one with a minority of fast clocks. The status names the jump and `withMaxJump`. |
| a short log | keep two for its start; a declaration | A declaration, an idle timeout or heartbeats. The template declares `withMaxJump`, since `0, 3 s, 120 s, 121 s` is also the start of a log with two misdated records. |
| a short log with `withMaxJump` | the same threshold; two records | Two, if they are between 5 s and the declared limit apart. The template's shortest inputs need it. |
| a join whose first records span less than 5 s | drop the span at a partition's start; hold them; emit them, and let only the log time wait | The third. The first confirms one misdated batch. The second was the first version, and never joined a burst of 19 readings. |
| a held jump that one record contradicts | reject it at once; wait | Wait. The records behind a misdated one are delayed by three further records. |
| the end of the input, with such a jump | reject it; a majority | The first version rejected it, and lost the last two quarters of a sparse log with one delayed meter. A majority of plausible jumps now outweighs records that repeat an old time. |

## What cannot be detected

- Four misdated records in a row that span 5 s equal a real pause.
- Before a sorted operator, `t, T, t, T, T, T, T` is either a delayed record after a pause, or a misdated one just before it. Log times cannot decrease there, so one of the two is a reject, and it is the delayed one.
  Without a sorted operator, both keep their times.
- With `withMaxJump`, two misdated first records that are at least 5 s apart equal a sparse log.
- Stopped clocks equal a correct batch beside a fast clock. [A later decision](stopped-or-fast-clock.md) replaces the two rows on them above.

## Evidence

`JumpThresholdPropertyTest` inserts up to three misdated records in a row, or one delayed record, into dense, sparse and quarter-hourly logs, before windows, joins and sorted joins, with restores. On 0.4.0, 29 of its 70 cases fail.

A separate comparison restored the filter of 0.4.0 into this one and the reverse, at every record of 20,000 random logs of up to 33 records, without tombstones, spills or idle times.
No record was lost, repeated or reordered, and no correct one was rejected that both rules accept. A real cluster changed its release four times with held first records and jumps, and joined all 35 records exactly.

## Cost

The filter did not get smaller: its files gained about 40 lines, since the waiting refutation and the short logs took more than the exceptions freed. Records that bypass the filter take the same path as before.
Regions that read a shared source at unequal offsets during the upgrade can decide an ambiguous record between those offsets by different rules.
