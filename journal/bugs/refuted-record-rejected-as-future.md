# Refuted records are rejected as FUTURE

**Found by** an independent test (a model).

**Symptom.** After a pause of 12 s, one record that was 4 s out of order made a join's source reject the 50 before it.

**Cause.** It refuted their jump, and their skew was then measured from the old log time.

**Fix.** A record within the lateness no longer refutes a held jump. The skew of a refuted record is measured from its own timestamp in the log.

**Test.** `CorrectInputTest.rejectsNoRefutedRecordAsFuture`.

**Cost.** None.
