# After the repair of one region, another dropped a new record

- **Found by** an independent test of recent fixes (a model). It was a regression of [an earlier fix](advised-repair-skips-lagging-region.md).
- **Symptom.** A lagging region had a pending `skip-record` at an offset that Kafka then lost. After the advised `set-position` of the other region, it dropped the new record at that offset.
- **Cause.** Only the copy of the source that moved discarded its skipped offsets.
- **Fix.** The other copies discard those at or after the repair's offset, and all of them for `earliest` and `latest`.
- **Test.** `SharedSourceRepairTest.keepsOnlyTheSkippedOffsetsBelowTheRepairOfAnotherCopy`.
- **Cost.** If the log still has the failing record there, it needs another `skip-record`.
