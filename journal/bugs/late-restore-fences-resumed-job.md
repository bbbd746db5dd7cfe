# An abandoned restore stopped the resumed original job

- **Found by** an independent test of elections (a model).
- **Symptom.** A restore with an unknown outcome was absent from `job list`, so the operator resumed the original. At the next election the restore started and claimed sink shards, and both jobs kept failing.
- **Cause.** That of [the late submission](late-submission-duplicates-output.md).
- **Fix.** The same reservation.
- **Test.** `JobIdentityTest.neverStartsASubmissionThatALeaderHasReportedAsAbsent`.
- **Cost.** None beyond the reservation's.
