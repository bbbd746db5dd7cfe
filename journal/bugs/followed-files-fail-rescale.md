# Followed files count twice in a rescale

- **Found by** independent testing of 45eed0cf.
- **Symptom.** With 3,000 followed files on a busy worker of `96m`, a rescale from 2 to 3 tasks failed one or two attempts, and the command reported that the job keeps restarting. The job then ran, with exact output. Release 0.4.0 had no failure.
- **Cause.** An attempt waits only 0.5 s for the previous one's tasks. Their readers closed up to 2.3 s after the new ones had opened, and held their share of `FollowedFileBudget` until then.
- **Fix.** A reader waits up to 10 s for the budget. That of a warm-up does not, since it runs beside the others.
- **Test.** `ManyFilesTest.waitsForTheReaderOfThePreviousAttempt`.
- **Cost.** Files that exceed the budget only together with those of other readers fail the job 10 s later.
