# A misdated skipped record withheld complete windows despite a declared skew

- **Found by** independent testing of [the check of a declared skew](declared-skew-cuts-window.md).
- **Symptom.** A job started at `latest` with a `weir.max-skew-ms` of 1,000, and one skipped record had a time 12 hours ahead in its value. No window up to that time was published, although only that record's is incomplete. Release 0.4.0 trusted the declaration and published them.
- **Cause.** A plan had one bound for each source, which was the later of the declared one and the largest time that the planner had read.
- **Fix.** The bound is the declared one again. The times beyond it are stored as ranges, in an entry that release 0.4.0 ignores, and only the windows that overlap one are withheld. `IncompleteWindows` passes such ranges through windows and interval joins.
- **Rejected.** Omitting the times after the clock would publish a partial window for a skew that is slightly too small at `latest`.
- **Test.** `IncompleteWindowsTest.withholdsOnlyTheWindowsOfSkippedRecordsThatExceedTheDeclaredSkew`.
- **Cost.** Up to 256 ranges for each source. Beyond that, the nearest are merged, which withholds the windows between them. A window is withheld for all its keys. After a start inside a log, each window result takes one binary search.
