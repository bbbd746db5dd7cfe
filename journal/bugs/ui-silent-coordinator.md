# The UI showed a silent coordinator's figures as current

**Found by** an independent test of the web UI in Chromium (a model).

**Symptom.** The page showed `last commit 14 ms` for 9 s, and then a notice without a remedy.

**Cause.** Only the request's timeout of 10 s marked the page.

**Fix.** After 2 s without a response, the page is dimmed and says how to reach another coordinator.

**Test.** `BrowserTest.marksThePageBeforeTheRequestToASilentCoordinatorFails`.

**Cost.** None.
