# One exception ended the status sampler

**Found by** a reading of the code (a model).

**Symptom.** Not seen on a cluster. Rates and checkpoint histories would have advanced only while a client polled.

**Cause.** A scheduled executor does not repeat a call that throws.

**Fix.** `ApiRoutes.sampleJobs` logs the exception and returns.

**Test.** `DiagnosisTest.keepsSamplingAfterAnError`.

**Cost.** None.
