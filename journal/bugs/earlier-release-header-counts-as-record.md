# A header that an earlier release had read counted as a record

- **Found by** the author of [an earlier fix](header-only-files-close-no-window.md) (a model).
- **Symptom.** Five added partitions had only a header in a savepoint of 0.2.0. After its restore, each got one old row, and no window closed despite the idle timeout.
- **Cause.** That state lacks the section `untimed-partitions`. A file with a header has a positive offset, a log time and no history step, as a file with rows has in the state of 0.1.0.
- **Fix.** The state cannot distinguish them, but the file can. `SourceReader.startsAtFirstValue` reports that only a header precedes the restored offset. Such a partition counts as started only once it has an accepted time.
- **Other attempts.** Rejected on paper: counting all files without a history step as not started. Another file could then confirm a misdated row in one that has rows.
- **Tests.** `StoredHeaderTest.countsNoHeaderOfAnEarlierReleaseAsARecord`, on a savepoint that 0.2.0 wrote, and `GrowingInputTest.distinguishesAHeaderFromRowsBeforeTheStartOffset`.
- **Cost.** A default method in `SourceReader`, which a custom source with sequential partitions and headers must override. No stored format changes. Speed was not measured.
