# A lookup finds no version of a key that the job has never read

**Found by** a review of the check for [missing versions](../missing-versions.md).

**Symptom.** A key's only version expired before the submission. Or compaction replaced it, before the job read it, by a record that the job filters or rejects. A lookup after the gaps finds no version, without an error.

**Cause.** The join has nothing of that key, and the log does not name the keys of its removed records.

**No fix is possible from the log.** Take a second history in which the removed record had another key. Kafka's responses are equal in both, and in the second one "no version" is right.
The only safe rule stops every lookup without a version for as long as the job runs. A rewind uses it, since it would replace right rows.
At a submission it would stop the manual's pricing job at its first unpriced reading on any topic with retention, and every job that filters a compacted table.

**Avoid it** with a compacted topic without `delete`, and by deleting a key with a tombstone instead of a filtered value.

**Test.** Two expected failures in `MissingVersionsTest`.
