# A corrupt state file that only a flush read did not fail the job

- **Found by** an independent test of the state and the stores (a model).
- **How it showed.** The flush was repeated 53 times in 70 s, the delta log grew, and the status showed nothing.
- **Cause.** A checksum mismatch was an `IOException` like an outage, which flushes repeat and compactions log.
- **Fix.** A corrupt, truncated or missing object is a `DamagedFileException`. It fails the job from a flush, and from a compaction unless the file is missing, since its input may have been collected.
- **Test.** `StateDamageTest.reportsACorruptObjectThatOnlyBackgroundWorkReads`.
- **Cost.** None.
