# Records that are dated far ahead

A partition's log time was its largest timestamp. One row dated 2062 made every later row of the template job late, and with the default
`EventTime` one wrong producer clock moved all later records of the partition into a window five years ahead. The rule had to depend only on the log.
The options were compared by their results on example logs; none was timed.

| option | verdict |
| --- | --- |
| compare with the wall clock | not built: a replay decides otherwise than the live run, and misses a wrong date in the past |
| reject a record that jumps too far | not built: after a real gap it rejects every record |
| emit the jump with the old log time | not built: after a real gap, a temporal join would use a version from before the gap |
| hold each jump until later records decide | delays a stateless job's first records after every silence, for no gain |
| emit the jump with its own time, and delay only the watermark | chosen for windows, timers, interval joins and sinks, which use only timestamps |

The last option fails in a temporal join. The misdated record would wait there for years, and either hold its partition's frontier, so that
an ordered sink stops, or be overtaken, against P3. Releasing it at the refutation depends on whether the versions had passed its date first.
So a source that feeds a temporal join holds the jump, and checkpoints store the decoded records: a file's decoder cannot be called again later.

A count alone cannot confirm a jump, since one batch of a wrong producer has hundreds of consecutive records. They span milliseconds, so the run must
also span 5 s. Meter data often has one timestamp for a whole burst, which the alternative of 1,000 records covers. Records from a stopped clock would
refute every real gap, so those far behind decide nothing.

The first record has no predecessor. Requiring confirmation would give no time to a partition with a single heartbeat, so the job's stored
submission time serves as the reference. A first record long before the submission starts a backlog, so it can wait for the second, which refutes it if it is far behind.
That does not apply before a temporal join, where a partition's only record would be held forever.

## Jumps below 5 minutes

The logs `0, 120 s` and `0, 120 s, 1 s` have the same prefix, so any protection delays the watermark after a real gap.

| option | verdict |
| --- | --- |
| every advance beyond the lateness is a jump | A partition with one record per minute would always lag by three. |
| confirm by the wall clock | Rejects would depend on timing. |
| a jump exceeds four times the partition's largest recent gap | Chosen. A steady sparse or bursty partition never lags, and one that slows down lags once. |

The history changes only in a partition's first 16 advances, and in those beyond the lateness and 1 s. Other records keep the path with one comparison, and restores change no decision.
A heartbeat keeps the limit of 5 minutes: it is how a producer ends a silence, and may have no successor.
