# A file with only a header counted as started

- **Found by** an independent review of earlier fixes (a model).
- **Symptom.** Five added CSV files had only a header when an update added the idle timeout. Each then got one row, and no window closed.
- **Cause.** [An earlier fix](added-idle-timeout-closes-no-window.md) took a positive offset for a read record, but a header also advances the offset.
- **Fix.** Checkpoints list the partitions that have advanced without an accepted time.
- **Test.** `IdlePartitionTest.countsNoHeaderAsARecordAfterAnUpdateAddsTheTimeout`.
- **Cost.** The section `untimed-partitions` has an integer per such partition. A header that an earlier release read [needed a further fix](earlier-release-header-counts-as-record.md).
