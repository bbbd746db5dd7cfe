# A table that is too large to compare stops its join after a gap

- **Found by** the fix of [a version that such a join kept](tombstone-check-bypassed.md), whose cost it is. **Open.**
- **Symptom.** A source meets a gap, and has versions from before a restart or before a cleaning. A cleaning, another broker or an upgrade from 0.4.0 during the first read of a compacted topic suffices, but [a restart alone does not](restart-in-first-read-stops-join.md). If the partition's retained offsets exceed its share of 4 MiB, each lookup of a version before those that fit stops the job. Release 0.4.0 continued, and was right unless that version was lost.
- **Size.** On two workers of `512m`, one partition of 600,000 scattered keys continued exactly, and stopped only at a lost version, where the former code published a wrong row. Of 2 million, the latest 1.2 million fit, and the job stopped (one run each).
- **Cause.** Such a version is either current, or a missing record has deleted or replaced it. Only its offset in the log tells which, and no digest of a bounded size decides that for all versions.
- **Chosen.** The stop, since the alternative is a wrong row without an error. A lookup from the time of the gap stopped such a job already.
- **Not tried.** Sending the offsets in pages, one for each checkpoint. A join can compare a page only once the source's time has passed the gap, which waits for all pages, so each task would have to store them first.
- **Repair.** `--allow-partial-results=JOIN:versions` gives the exact result if no tombstone has expired unread, and no filtered or rejected record has replaced an unread version.
- **Test.** An expected failure in `MissingVersionsTest`.
