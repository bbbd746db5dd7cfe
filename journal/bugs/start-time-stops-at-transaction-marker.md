# A start by time stopped at a transaction marker

**Found by** independent testing of c5f77139.

**Symptom.** A rewind to the last of ten backfilled hours repeated 580 records instead of 60.

**Cause.** `ListOffsets` also matches markers, which have the broker's time, and aborted records.

**Fix.** `CommittedRecordSearch` continues from the broker's result to the first committed record. The same mistake was in the bound of the skipped times, where a marker withheld every window up to its time, and in the first record after a retention, which could be aborted. A skipped record that fails its decoder now leads to the refusal that advises a declared skew.

**Test.** `StartPositionTest`, with random commits and aborts of two producers.

**Cost.** One more fetch from each leader. In a backfill, a scan from the first marker, which is refused above 1 GiB.
