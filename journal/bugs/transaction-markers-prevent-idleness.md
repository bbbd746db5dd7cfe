# Transaction markers prevent idleness

**Found by** an independent test (a model).

**Symptom.** A partition that got only the markers of Weir's own sink held the watermark despite an idle timeout.

**Cause.** Any change of the offset restarted the silence.

**Fix.** The silence starts at the last record that could advance the log time.

**Test.** `IdlePartitionTest.ignoresEntriesWithoutATime`.

**Cost.** One more store for each record.
