# A cancelled name revived, and `job cancel` did not end it

- **Found by** an independent test of elections (a model).
- **Symptom.** A submission with an unknown outcome started at a later election, after its replacement was cancelled. `job cancel NAME` chose the cancelled job, and `job submit` found the name taken.
- **Cause.** That of [the late submission](late-submission-duplicates-output.md). Also, a name meant its latest job, even if an earlier one was active.
- **Fix.** The same reservation. A name means its active job first, which lets an operator end a job that an earlier release has revived.
- **Test.** `JobIdentityTest.neverStartsASubmissionThatALeaderHasReportedAsAbsent`.
- **Cost.** None beyond the reservation's.
