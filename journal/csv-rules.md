# CSV: rules instead of samples

## Problem

Release 0.3.0 inferred a file's conventions from its first 200 rows, from majorities and from the spacing of cells. Each fix added a case, and eight known issues remained. Without a reject, it also
read `1.234` in a file with tabs as a fraction, gave null for a misspelled `@Nullable` column, padded short rows, dropped a record between title rows, read a spreadsheet's day number as a time in 1970,
and kept the apostrophe that its own sink had added. The sample depended on what was appended so far, so regions needed a second mode, `requireRepeatableDecoding`.

## Decision

A row's result is a function of the declarations, the header, the row, and one of five `DecimalSeparator` states, which is a function of the preceding rows. Appends, restores and regions therefore cannot change it.
Where that function has two plausible values, Weir reports the row and names a declaration. [The manual](../docs/reference/connectors.md#csv) has the rules.

A doubt about one row is a reject. A doubt about other rows stops the job: a further header changes the later ones, and a decimal comma after an assumed point changes the earlier ones.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| How does a row stop the job? | Its decoder throws, so `skip-record` passes it. | An error of the reader, with `set-position`. The position is that of the last checkpoint, so the advised offset would also skip the valid rows since then. |
| Where is the separator kept? | As a fifth word of the log identity. If that is absent, the reader parses the prefix, a block per poll. | Always deriving it: each recovery would parse what it now only checksums. Ending a block at each change of state: a file with many repeated headers would be split again for each. |
| Does it outlast a repeated header? | No. Each part is read like a file of its own, but no point is assumed after decimal commas. | Keeping it reads `1.234` in a German export as a fraction after an English one. It would let the derivation end at the first fraction. |
| Does the source remove the sink's apostrophe? | Only if declared. The sink now also escapes `'-7 C`, so that the removal is exact. | Always removing it changes `'-7 C` from other writers without a report. |
| What does a `long` do with `46391`? | It stays that number, unless the column has `withTimeFormat`. `Instant` refuses numbers. | A range of plausible times is a heuristic, and counts have any value. |
| `withTimeFormat` for several `long` columns | Refused. Each of them accepted integers, also the time's. | Throwing in the method: a stored job could no longer build its graph. |
| A title that names the only required column | The file is refused when it is opened. | Only stopping at the next row: 0.3.0 skipped such a title, so its stored positions continued with the title's columns. |
| The separator after a stop that a repair or 0.3.0 has passed | Unknown. | Keeping the assumed point read each later `1.234` as a fraction, below a decimal comma. |
| A followed file that has only its title | Waits, with a stall cause, for up to 100 rows. | Failing makes the result depend on the appends. |

## What cannot be detected

Each file below is also a valid file with another meaning, so a reader that accepts the valid one misreads the other.

| mistake | equal valid file |
| --- | --- |
| A footer `Total,1.5`, or the title of a concatenated part that decodes | A record of the shop `Total`. |
| A further header without any component's name | One malformed row, or for strings one record, before rows of the first layout. |
| A record above the header that does not decode under its layout | A title. |
| An unquoted delimiter and an omitted cell in one row, or an omitted cell and a trailing delimiter: `Turku,24.5,` | A row whose last value is empty. |
| `1.234` for 1234 in a comma-delimited file, before any decimal comma, or in any part with both conventions | A fraction. A later decimal comma stops the job, or is a reject if a point was proven. Refusing `1.234` with commas would refuse most English files with three decimals. |
| A day number or epoch seconds in a `long` without `withTimeFormat` | A count, or epoch milliseconds of January 1970. |

## Evidence

`CsvPropertyTest` draws tables with four delimiters, two locales, titles, concatenation, unquoted delimiters and omitted cells. It checks that each row is exact or reported, that regular files have no report, and that
random appends and restores change nothing. It passes 20,000 seeds. On 0.3.0, seed 0 drops a record, and at seed 3 the result depends on the appends.

A wrong guess: the first version ignored the numbers of rejected rows, so that a shifted cell could not fix the separator. At seed 7738 the only `"2,5"` was in a rejected row, and `80.860` after it was read as a fraction.
Such a row still proves nothing, but it now ends the expectation of a point.

The reader alone, in a cold JVM on 4 cores of a heavily loaded machine, with equal records from both versions. These are milliseconds of the thread's CPU time, in three alternating runs.
In an earlier set of wall times, numbers with three decimals took 5.3 to 6.4 s against 4.4 to 6.2 s, since each matched a pattern while the point was only assumed. They now skip it.

| file | 0.3.0 | rules |
| --- | --- | --- |
| 1,000 rows | 345, 349, 259 | 333, 310, 348 |
| 2,000,000 rows, decimal points | 5073, 4866, 5091 | 4419, 5108, 4607 |
| semicolons and decimal commas | 6184, 6233, 6768 | 6975, 5978, 6128 |
| only numbers with three decimals | 5200, 4201, 5461 | 5158, 4181, 4329 |
| ISO times for a `long` | 4440, 5271, 5303 | 5370, 4968, 5438 |
| semicolons and decimal commas, read as strings | 5192, 4366, 5116 | 5353, 4952, 5333 |

The same ISO times took 8,641 ms for an `Instant`, in one run: each is formatted as JSON and parsed again.
