# Large versions of one key stopped a temporal join

- **Found by** an independent test of the core (a model).
- **Symptom.** With 27 retained versions of 800 kB for one key, each attempt on a `512m` worker failed with `cannot read a list of table=versions`.
- **Cause.** A segment of a version history is read whole, and only its count of versions was limited.
- **Fix.** A segment also ends at 256 KiB. One that grows by replacements or unordered versions is split when its size passes a higher power of two. The stored format is unchanged.
- **Open.** A key's versions of one log time, one for each partition, stay in one segment: `VersionSegmentLimitTest` is an expected failure.
- **Limit.** A segment that an earlier release stored needs its heap until it is split or pruned.
- **Test.** `VersionHistoryTest.limitsTheSizeOfStoredSegments`.
- **Cost.** More index entries for versions above 8 KiB.
