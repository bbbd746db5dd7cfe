# A rewind skipped the records that a source held at a time jump

**Found by** independent testing of c5f77139.

**Symptom.** Three held readings before the new position reached neither the stateless sink nor the rejects.

**Cause.** The check for a forward move used the source's position, which is past the held records.

**Fix.** Each source task stores its first held offsets, and the check uses those. In a checkpoint of an earlier release, any stored jump counts as records in flight.

**Test.** `JobRewindTest`.

**Cost.** A section of about 20 bytes in each source's snapshot, which earlier releases ignore.
