# An idle cluster accepted no job if its first worker lacked the store

- **Found by** an independent test (a model).
- **Symptom.** With the store unmounted on one of three idle workers, each submission failed after 60 s.
- **Cause.** The first available worker planned every job, and workers were probed only while a running job was stalled.
- **Fix.** A plan that takes over 2 s also starts the probes. A request moves on if its worker becomes unavailable, to at most three workers. It is refused at once if that process ends, since the job may be the cause.
- **Test.** `FaultDetectionTest.plansOnAnotherWorkerIfTheFirstIsSilentOrLacksTheStore`.
- **Cost.** None.
