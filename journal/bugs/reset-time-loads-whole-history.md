# `reset-time` loads a key's whole version history

**Found by** an independent review of the [fix for large versions](large-versions-stop-join.md) (a model).

**Symptom.** A key had 250 versions of 800 kB from one partition, and a misdated one from another. A reset of the second partition ended both 512 MB workers with `OutOfMemoryError`, and the job stopped.

**Cause.** `VersionHistory.applyResets` collected all versions from the reset time on in one list, with their values.

**Fix.** It rewrites one segment at a time, and retains one moved version for each reset time. References that keep their time are not resolved.

**Test.** `VersionHistoryTest.retainsNoOtherPartitionsVersionsInAReset`. `matchesAModelAfterResets` checks the lookups and the references.

**Cost.** No format changed. Speed was not measured.
