# After all workers were killed, the status blamed a change of leader

- **Found by** an independent test of the web UI (a model).
- **Symptom.** The cause was "a change of leader interrupted a transition", although the leader had not changed.
- **Cause.** The last worker ended during a recovery. The failed placement ended the leadership period, with the pending requests of all jobs.
- **Fix.** The region stays fenced and retries, and its cause is "no worker is available".
- **Test.** `JobIsolationTest.namesTheAbsenceOfWorkersAfterAllHaveEnded`.
- **Cost.** None.
