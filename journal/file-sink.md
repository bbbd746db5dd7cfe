# Exactly once in files and in PostgreSQL

A sink publishes a few small chunks after each checkpoint, up to 40 times a second. It must survive a crash between the write and its acknowledgment,
and a paused worker that wakes up after its replacement has started.

## Files

| option | verdict |
| --- | --- |
| One file per publication, renamed into place | Atomic, but 40 files per second and shard are 3.5 million a day. Not built. |
| Append, and truncate to the last known length on recovery | A reader sees lines disappear, and a paused worker can truncate newer output. It needs a file lock, which a paused process keeps. Not built. |
| Write each chunk at a position that every attempt computes alike | Chosen. |

A chunk is published only after its checkpoint has committed, so chunk n has the same bytes in every attempt. If its file and offset depend only on
earlier chunks, a repeated or late write stores the same bytes in the same place. Three things follow.

- The header and the segment size travel in the chunk. Otherwise an upgrade would move a chunk that the old attempt may still write.
- Each writer has its own progress file. With a shared one, a paused worker could lower the progress below what the runtime has already released.
- The cost is that the last line of the newest file can be incomplete, as in any log.

The source numbers files in name order, so a new file that sorts first would shift every stored offset onto another file. A name hash in the offset's high bits
was rejected because offsets appear in rejects and in the UI. Checkpoints store each partition's name instead, and a restore compares them.

Commons CSV reports character positions, and a checkpoint needs byte offsets. Parsing each block as Latin-1 makes them equal. The parser first ran in its lenient mode, so that one bad row
did not end the block. That joined all rows between an unclosed quote and the next quote into one accepted record. It is now strict, and restarts at the line after an error.
On a busy machine, a million rows took a median of 1.97 CPU seconds before and 2.35 after, 1.54 and 1.69 with quotes, and 1.93 and 2.14 with times as text; the five alternating rounds ranged from 1.0 to 2.9.

`ZonedDateTime.parse` alone would still misread times: it takes `EST` in July for daylight time, `BST` in the US locale for UTC, and February 30 for the 28th. `TimeParser` rejects those.

A CSV file with times as text took 2.4 times as long as one with numbers, the largest gap among the connectors. `DateTimeFormatter` copies its parsed fields for each optional section.
`PlainTime` now reads the usual spelling, and all others still go to the formatter. Parsing a million rows on one thread, after a warm-up and in three alternating rounds,
took 2.2 to 4.9 s before and 0.8 to 1.5 s after; with numbers it takes 0.9 to 1.6 s.
A formatter without optional sections was tried later as its replacement, and took 2.4 to 2.6 s against 1.7 to 2.0 s. So `PlainTime` stays, and a test compares it with the formatter on mutated text.

## PostgreSQL

`COPY` into a temporary table followed by an upsert needs a transaction of several round trips. A worker that is paused inside it holds the progress row's lock
and blocks its replacement. So a publication is one statement: a CTE updates the progress row if it still has this writer's id, and the insert from
`json_to_recordset` depends on that. It also reuses the JSON encoder.

An upsert of a million new rows took 7.1 to 7.6 s on 2 shared cores, and an append to a table without an index 3.0 to 4.6 s. The server's statement log showed all four
connections busy for 6 of those seconds, so the statement was timed alone: one `psql` session on PostgreSQL 15, four columns, alternating rounds on a busy machine.

| 250,000 rows, 3 rounds | µs per row |
| --- | --- |
| `json_to_recordset` | 1.3 to 2.3 |
| with `DISTINCT ON` | 1.5 to 2.4 |
| and an insert with a primary key | 4.6 to 4.9 |
| and `ON CONFLICT`, as shipped | 4.9 to 7.7; 7.8 to 10.9 for existing keys |
| `MERGE` instead | 5.8 to 7.0; 7.2 to 11.1 for existing keys |
| binary `COPY` into the table, which cannot upsert | 1.3 to 1.9 |

| the upsert's input, 100,000 rows, 7 rounds | median µs per row | range |
| --- | --- | --- |
| `json`, as shipped | 6.4 | 5.5 to 7.8 |
| `jsonb` | 7.9 | 7.2 to 9.0 |
| an array of text for each column | 5.7 | 4.5 to 6.1 |
| the same, with `bigint[]` for the integers | 5.5 | 4.4 to 6.5 |
| a table of sorted, distinct rows: the lower bound | 3.9 | 2.7 to 4.6 |

The guess that the sort spilled expensively was wrong: a `work_mem` of 64 MB instead of 4 MB changed the median from 6.8 to 7.0 µs.
Arrays would save 11 to 15% of the server's time, and need a new format of staged output with conversions for lists and `jsonb`. The statement stays as it is.
