# Heartbeats without a time prevent idleness

**Found by** an independent test (a model).

**Symptom.** With `withBoundedDisorder` and an idle timeout, a partition with only heartbeats held the watermark.

**Cause.** Any change of the offset restarted the silence.

**Fix.** The silence starts at the last record that could advance the log time.

**Test.** `IdlePartitionTest.ignoresEntriesWithoutATime`.

**Cost.** One more store for each record.
