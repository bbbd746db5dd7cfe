# No vote between stopped and fast clocks

## Problem

`t, T1, t, T2, t, T3` is either a stopped clock among correct meters, or a correct batch with the buffered readings of a fast clock. Every rule that chose one group lost the other for some log.

## Decision

Neither group is chosen. Windows and unsorted joins take both at their own times, and the log time waits until four consecutive jumps or a declaration decide. A sorted operator cannot take both, so the job fails. [The rule](../docs/internals/event-time.md#stopped-clocks) has the details.

## Options

Each cell is the number of 400 random logs in which a correct record was rejected or moved, before an unsorted join / a sorted operator. The logs were passed directly to the filter, with and without restores, which changed no decision. Misdated records came up to three in a row.

| logs | count refuted runs (0.4.0) | keep the larger group | no vote | of those, the sorted job fails |
| --- | --- | --- | --- | --- |
| misdated by 6 minutes to a day | 104 / 177 | 6 / 81 | 0 / 22 | 25 |
| misdated by 6 to 14 minutes | 0 / 211 | 0 / 208 | 0 / 90 | 0 |
| misdated by a day or a year | 95 / 95 | 0 / 0 | 0 / 0 | 19 |
| misdated among the last 13 records | 16 / 77 | 11 / 79 | 0 / 38 | 14 |
| one misdated before each of the last four | 0 / 0 | 0 / 169 | 0 / 22 | 0 |
| up to half of 2 to 10 clocks stop | 0 / 185 | 19 / 32 | 0 / 36 | 84 |
| all but one stop | 353 / 397 | 362 / 370 | 0 / 0 | 276 |
| up to half of 20 to 419 stop | 0 / 153 | 0 / 19 | 0 / 0 | 0 |
| stopped 10 days before the log | 174 / 174 | 139 / 137 | 3 / 18 | 111 |

The remaining sorted cases are [an open bug](bugs/misdated-record-before-sorted-operator.md) and [clocks with few reports](bugs/stopped-clocks-reject-correct-records.md#what-remains). In the fifth row, 0.4.0 was better.

| also considered | verdict |
| --- | --- |
| hold a sorted operator's records until a decision | The run and each checkpoint would grow without a bound. |
| let the majority of an unsorted run advance the log time inside the run | Built first. It made the record after 900 misdated ones late, in `SpilledJumpTest`. |
| let two records after a gap close a window in a young partition, as 0.4.0 did | `0, 0, 299 s, 299 s` also starts a log with two misdated records: `ignoresTwoMisdatedRecordsAfterTheFirstTwo`. |

## Cost

- The filter did not get smaller. `TimeJumpFilter` lost the vote and 18 lines, but with `JumpRun` and the two new classes the total grew by 150 lines.
- Release 0.4.0 closed windows beside any stopped clock. Without four running clocks in a row, that now needs `withMaxJump`.
- In 10 logs of the third row, records that ascended from a year ahead kept their time before an unsorted join. They delay its ordered output until `reset-time`.
- The time that a running clock has reached is stored in fields that 0.4.0 ignores, so the format is unchanged. Records that bypass the filter take the same path as before; nothing was timed.
