# The search for a partition's last version exhausted the heap

- **Found by** an independent review of the fix for [misdated versions](misdated-version-overrides-successors.md) (a model).
- **Symptom.** One key had 600,000 unpruned versions behind a reduce. Its first version from a second file ended a worker of 256 MiB.
- **Cause.** The search cached every segment that it scanned, and eviction ran only afterwards. The removal of replaced versions did the same.
- **Fix.** A scan caches no segment.
- **Test.** `VersionHistoryTest`.
- **Cost.** A repeated scan reads its segments again.
