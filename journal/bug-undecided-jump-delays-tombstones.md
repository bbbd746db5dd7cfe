# Many tombstones take the time of a misdated version

- **Found by** the author of [the fix for fewer tombstones](bug-misdated-version-delays-tombstone.md) (a model), and confirmed with `JobTestDriver`.
- **Symptom.** With `withBoundedDisorder`, a version was dated 10 days ahead, in the past, and 999 tombstones followed before the refuting record. Readings of those days joined the deleted version. With 998, the result is correct.
- **Cause.** A tombstone has no time, so it decides no jump. At 1,000 held records, `TimeJumpFilter.releaseRun` emits them at the jump's time.
- **Open.** Until the next record with a time, the log equals one with a correct pause before a bulk deletion. Emitting the tombstones at the old log time would delete keys early in that correct input.
  A fix must hold a run of any length, but each held record has an entry on the heap, also when its contents are spilled. That has not been attempted.
- **Test.** `HeldVersionsTest.deletesAKeyAtTheLogTimeAfterAReleasedRun` is expected to fail.
