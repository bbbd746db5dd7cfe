# The sparse logs that release 0.4.0 got right

## Problem

A comparison passed 5,200 random logs through `JobTestDriver`, with twelve kinds of faults, before windows, joins and sorted joins. 304 are wrong in 0.4.0 and right now, and 88 the reverse. All but one of the 88 feed a sorted operator.

## Two inputs that look alike

The filter sees only the times. In each row, the two logs have the same times, in seconds, and `*` marks the misdated records. A sorted operator cannot take both groups at their own times, so any rule is wrong for one of the two, or stops both.

| logs | right in 0.4.0 | right now | a correct record of the first log |
| --- | --- | --- | --- |
| 44 | `2700 *3720 3600 4500`: a fast clock | `2700 3720 3600 4500`, all correct: two producers, 2 minutes apart | is not rejected, and takes effect up to 5 minutes later, as `ofLogTime()` defines |
| 33 | `3600 *10800 7200 10800 14400`: one record ahead | `3600 10800 *7200 10800 14400`: a delayed report | is `LATE` |
| 11 | `900 1800 *-1800 2700 *-900 3600 *0`: a slow clock | `*900 *1800 -1800 *2700 -900 *3600 0`: a fast one | is a `FUTURE` reject |

The last count includes stopped clocks and repeated records, for which [the same argument](stopped-or-fast-clock.md) holds.
Waiting decides nothing in the first two rows, since all later records are equal too. In the third it would last as long as the faulty clock writes, and so would hold the log with the fast clock for good.

## Options

Each option was built and run on the same logs. The columns count the logs whose result changes.

| option | wrong ones that become right | wrong ones that stop | right ones that become wrong | right ones that stop | still wrong, and right in 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| the present rule | | | | | 88 |
| fail the job if a reached jump was interrupted | 0 | 257 | 0 | 258 | 6 |
| the same, only if the interrupting record would be late | 0 | 119 | 0 | 236 | 52 |
| reject each interrupted jump | 178 | 0 | 257 | 1 | 139 |
| no exception for a jump within 5 minutes under `ofLogTime()` | 73 | 0 | 3 | 0 | 45 |
| the same, only at the end of a log | 17 | 0 | 0 | 0 | 75 |
| only four consecutive slow records refute the first ones | 3 | 0 | 5 | 0 | 85 |

## Decision

The rule stays.

- Failing the job would stop 128 logs that both releases get right. A late record must not stop a job.
- The two options under `ofLogTime()` look best only because the generator calls the faster of two clocks misdated. They turn a delay of a version by seconds into [the rejection of a correct producer's versions](bugs/unequal-producer-clocks-reject-versions.md), and no correct record is rejected now in those logs.
- The others move the errors to the twin logs.
