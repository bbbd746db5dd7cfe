# A header that an earlier release has read counts as a record

- **Found by** the author of [an earlier fix](bug-header-only-files-close-no-window.md) (a model).
- **Symptom.** Five added partitions have only a header in a savepoint of 0.2.0. After its restore, each gets one old row, and no window closes despite the idle timeout.
- **Cause.** That state lacks the section `untimed-partitions`. A file with a header has a positive offset, a log time and no history step, as a file with rows has in the state of 0.1.0.
- **Open.** No fix was attempted. If such files counted as not started, another file could confirm a misdated row in one that has rows, and later correct rows would be rejected as late.
- **Test.** `StoredHeaderTest.countsNoHeaderOfAnEarlierReleaseAsARecord`, on a savepoint that 0.2.0 wrote.
