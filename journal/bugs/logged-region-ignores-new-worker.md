# A logged region never spreads over new workers

- **Found by** independent testing of c5f77139.
- **Symptom.** A declared region of 9 tasks stayed on one worker after two others had returned, and the leader prepared the move every 5 s.
- **Cause.** The check for idle workers answers once per second. The fence then waited for a probe of the store, whose result lasts 50 ms, and the decision that the probe repeated skipped that check.
- **Fix.** A successful probe repeats the whole decision, including that check.
- **Test.** `CheckpointLogSimulationTest.spreadsAWideRegionOverWorkersThatJoin`.
- **Cost.** One more check per probe.
