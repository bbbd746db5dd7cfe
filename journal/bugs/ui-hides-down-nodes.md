# The UI did not show nodes that were down

**Found by** an independent test of the web UI in Chromium (a model).

**Symptom.** A killed worker's row vanished, and coordinators appeared nowhere.

**Cause.** The API listed only responsive workers and those with tasks, and the UI did not request the coordinators.

**Fix.** Every replica remembers a missing worker for an hour unless it was drained. The workers' page lists the coordinators, which have the new field `responsive`.

**Test.** `BrowserTest.showsNodesThatAreDown`.

**Cost.** The list is in each replica's memory, so one that has restarted since lacks the worker. The first fix kept it in the leader's monitor, and an election cleared it: `FaultDetectionTest.knowsAWorkerThatIsDownAfterAnElection`.
