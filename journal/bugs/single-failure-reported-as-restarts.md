# A command reported "keeps restarting" for a job that ran

- **Found by** an independent test of a rescale (a model).
- **Symptom.** `job rescale` failed with that message, and the job then ran normally.
- **Cause.** The command gave up at the first failed attempt, which a transient error of a connector or of the store can cause.
- **Fix.** It gives up at the second. After one failure, it succeeds once the job has run for 5 s.
- **Test.** `FaultyJobTest.reportsRestartsOfARescaledJobOnlyIfTheyRepeat`.
- **Cost.** A job that cannot start is reported one attempt later.
