# Moving earlier segments after a crash repeated output

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A worker was killed during a publication that started segments. After all but the newest were moved, the next attempt wrote them again, or failed for good.
- **Cause.** The progress was stored only at the end of a publication, so a segment looked complete while a recovery still needed it. A paused writer could also create a moved segment again.
- **Fix.** The progress is stored before a segment is created. A segment is created by renaming an empty file in `.progress`, which each later claim deletes after it has fenced the writer. A claim now fails if an earlier writer has stored progress, or another has claimed the shard, since it read the progress. A missing segment below the newest one, as an earlier release can leave it, fails the job and names `reset-sink`.
- **Rejected.** Creating the segment and then checking the claim leaves an empty file, which an archiver would move over the real one.
- **Test.** `SegmentRecoveryTest.repeatsNothingIfEarlierSegmentsAreMovedAfterEachCrash`, `letsNoPausedWriterRecreateAMovedSegment` and `failsAClaimDuringWhichAnotherWriterHasPublished`.
- **Cost.** One more `fsync` for each segment and each claim. No format changes.
