# One `job cancel` ended two jobs

- **Found by** an independent test of elections (a model).
- **Symptom.** The leader was paused during `job cancel NAME`. The next leader showed the job as cancelled, and the operator submitted another under that name. The waiting command then repeated its request, and deleted the new job's state.
- **Cause.** Each request carried the name, and each leader resolved it anew.
- **Fix.** Every command that changes a job resolves the name once, and sends the id. That includes the savepoint after `job stop` and the wait after `job update`.
- **Test.** `JobCommandTest.sendsTheIdThatItFirstResolved`.
- **Cost.** One more GET per command.
