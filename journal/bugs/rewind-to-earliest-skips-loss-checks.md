# A rewind to the earliest offsets dropped records without a refusal

**Found by** independent testing of c5f77139.

**Symptom.** A `mapAsync` held 50 acknowledged records that retention had removed. `job rewind --to earliest` lost them, and likewise passed unread records.

**Cause.** The checks for a forward move and for records in flight were omitted for that position.

**Fix.** They apply whenever a log starts above offset 0.

**Test.** `JobRewindTest`.

**Cost.** Such a rewind of a job with records in flight needs `SOURCE:in-flight`, even if the log still has them.
