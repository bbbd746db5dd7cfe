# A restored combiner overtakes the rest of a partly sent frame

- **Found by** independent testing of c5f77139.
- **Symptom.** After one killed worker or one exception under backpressure, a window job committed up to 1,015 wrong totals of 1,500. In other runs every attempt failed on a corrupt frame, or workers ended with SIGSEGV.
- **Cause.** A window edge wrote its restored combiner entries to its channels in its constructor, and the task queued the checkpoint's unsent frames afterwards. The receiver joined fragments by their byte count alone, so it joined the start of one frame with the start of another.
- **Fix.** `OutputEdge` queues the unsent frames when it creates its channels, before a subclass or an operator can write.
- **Test.** `BackpressureSimulationTest`.
- **Cost.** None while the job runs.
