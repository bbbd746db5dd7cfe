# An added idle timeout closed no window of files with one row each

- **Found by** an independent review of [an earlier fix](added-idle-timeout-confirms-last-row.md) (a model).
- **Symptom.** A followed directory gained five files of one row each. After an update added the idle timeout, no window closed.
- **Cause.** Each restored file with a log time counted as started, but an added file inherits its log time.
- **Fix.** It counts as started only if its stored history has a step, or if its records have left no undecided jump.
- **Test.** `IdlePartitionTest.confirmsSingleRecordsOfAddedPartitionsAfterAnUpdateAddsTheTimeout`.
- **Cost.** None measured.
