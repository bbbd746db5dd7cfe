# Refused repairs were reported as lost workers

- **Found by** an independent review of the update fixes (a model).
- **Symptom.** After three refused repairs, a healthy job had the stall cause "the job keeps losing workers".
- **Cause.** A refusal ends its attempt without being an error of the job, which was the test for a loss.
- **Fix.** `RegionHistory` omits such attempts.
- **Test.** `TimeResetTest.countsNoRefusedRepairAsALostWorker`.
- **Cost.** None.
