# A job record above 4 MiB left the cluster without a leader

- **Found by** an independent test of the core (a model).
- **Symptom.** A job with five regions and a parameter of 900 kB was submitted. No coordinator could lead again, even after a restart.
- **Cause.** The record reached the store before Ratis refused it as too large. Every later leader adopted it, failed in the same way and ended its period.
- **Fix.** A submission or update whose parameters and plans exceed 4 MiB is refused before anything is stored. Ratis now takes records of 12 MiB, which leaves room for bases, placements and errors, and lets a cluster that is stuck on such a record start. A still larger stored record stops only its job.
- **Test.** `JobIsolationTest.refusesASubmissionAndAnUpdateThatExceedALogEntry`, and `RatisLogTest.replicatesAndReloadsARecordAboveTheDefaultLimitOfRatis`.
- **Cost.** Ratis's write buffer has 13 MiB instead of 8.
