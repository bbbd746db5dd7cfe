# The UI showed a stalled job as running

**Found by** an independent test of the web UI in Chromium (a model).

**Symptom.** With a dead broker or paused workers, the job had a green badge.

**Cause.** No script read `stall_cause`.

**Fix.** The list and the job's page show `stalled` and the cause.

**Test.** `BrowserTest.showsAStallWithItsCause`.

**Cost.** None.
