# An unknown job's page showed the previous job

**Found by** an independent test of the web UI in Chromium (a model).

**Symptom.** `#/jobs/nosuchjob` kept the figures of the job that was open before.

**Cause.** A failed refresh kept the page, whichever address it was loaded for.

**Fix.** A failure at another address clears the page.

**Test.** `BrowserTest.showsNoFiguresOfAnUnknownJob`.

**Cost.** None.
