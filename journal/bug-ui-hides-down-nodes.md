# The UI did not show nodes that were down

**Found by** an independent test of the web UI in Chromium (a model).

**Symptom.** A killed worker's row vanished, and coordinators appeared nowhere.

**Cause.** The API listed only responsive workers and those with tasks, and the UI did not request the coordinators.

**Fix.** The leader lists a missing worker for an hour unless it was drained. The workers' page lists the coordinators, which have the new field `responsive`.

**Test.** `BrowserTest.showsNodesThatAreDown`.

**Cost.** The list is in the leader's memory, so an election clears it.
