# A revived submission set the live job's consumer group back

- **Found by** an independent test of elections (a model).
- **Symptom.** A submission with an unknown outcome was repeated. At the next election the first one started too, and acknowledged its lower offsets to the same Kafka group.
- **Cause.** That of [the late submission](late-submission-duplicates-output.md).
- **Fix.** The same reservation.
- **Test.** `JobIdentityTest.neverStartsASubmissionThatALeaderHasReportedAsAbsent`.
- **Cost.** None beyond the reservation's.
