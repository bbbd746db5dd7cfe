# Many tombstones take the time of a misdated version

- **Found by** the author of [the fix for fewer tombstones](misdated-version-delays-tombstone.md) (a model), and confirmed with `JobTestDriver`.
- **Symptom.** With `withBoundedDisorder`, a version was dated 10 days ahead, in the past, and 999 tombstones followed before the refuting record. Readings of those days joined the deleted version. With 998, the result is correct.
- **Cause.** A tombstone has no time, so it decides no jump. At 1,000 held records, `TimeJumpFilter` emitted them at the jump's time. Behind 4 jumps, it also confirmed those.
- **Fix.** A run with such a tombstone is never released, and its further records without a time do not count towards its length. Nor do those that are late after any decision.
  Each 1,000 of them are spilled, and the run keeps only the first and the last entry of a sequence. A decision covers all spilled records of the partition through its offset.
- **Rejected.** Emitting the tombstones at the old log time would delete keys early after a correct pause.
- **Tests.** `HeldVersionsTest.deletesAKeyAtTheLogTimeAfterAReleasedRun` and `deletesManyKeysAtTheDecidedTime`; `SpilledHeldRecordsTest.holdsManyDeletionsAndLateRecordsInFewEntries`.
  On a cluster with Kafka and a restart, 199,800 of 200,000 deleted keys were joined before the fix, and none after it.
- **Cost.** A bulk deletion after a pause waits on disk for the decision, and so do the rejects behind it. If the source must also keep the log time order, each change between tombstones and rejects keeps an entry on the heap.
