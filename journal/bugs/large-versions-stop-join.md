# Large versions of one key stopped a temporal join

- **Found by** an independent test of the core (a model).
- **Symptom.** With 27 retained versions of 800 kB for one key, each attempt on a `512m` worker failed with `cannot read a list of table=versions`.
- **Cause.** A segment of a version history is read whole, and only its count of versions was limited.
- **Fix.** A segment also ends at 256 KiB. One that grows by replacements or unordered versions is split when its size passes a higher power of two.
  No split separates the versions of one log time, one for each partition. In a full segment they are references, and their values are in the table `version-values`.
  A segment is read in batches of a thirty-second of the heap. One of several batches, as earlier releases stored them, is rewritten with references at its first use.
- **Limit.** A run of an earlier release has a list as one entry, so the heap must hold that part of a segment once. That release needed several copies.
- **Test.** `VersionHistoryTest.limitsTheSizeOfStoredSegments` and `matchesAModelWithTiesAndOversizedSegments`, `VersionSegmentLimitTest` and `LongListHeapTest`.
  On a real `512m` worker, 40 tied versions of 800 kB and a segment of 27 MB from release 0.2.0 each stopped the job before the fix, and give the right totals with it.
- **Cost.** More index entries for versions above 8 KiB, a new form of list element, and a second read for a reference. Each batch reads past the newer ones, so the one rewrite of a segment is quadratic in its batches. Not measured.
