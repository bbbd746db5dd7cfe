# A rescaling showed an old error as the current one

- **Found by** an independent test of the web UI (a model).
- **Symptom.** Long after a worker had been paused, a rescaling showed the job as restarting, with that error.
- **Cause.** A job that did not run yet was `RESTARTING` if it had any recorded error.
- **Fix.** An error counts only until a later attempt has committed.
- **Test.** `JobStateTest`.
- **Cost.** None.
