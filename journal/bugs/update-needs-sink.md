# An update was refused while a sink was down

- **Found by** an independent review of the manual (a model).
- **Symptom.** The changelog said that an update does not need a sink that is down, and the manual that its planning does.
- **Cause.** The planner asked each sink for its partition count and routing.
- **Fix.** A sink that does not answer keeps both if it keeps its destination, key and fields, whatever else the JAR or the parameters change. Otherwise only the destination can say whether its keys keep their order.
  A changed Kafka setting, URL or secret also needs the answer, since its absence may then be a mistake in the update.
- **Failed attempt.** The first fix covered only updates with the same JAR and parameters, so a defect could not be corrected during an outage.
- **Tests.** `UpdatePlanningTest.updatesWithoutAnAnswerOfAnUnchangedSink` and `needsTheAnswerOfAChangedSink`.
- **Cost.** The update first waits for the sink's timeout. [A changed field type](update-ignores-table-check.md) needs the answer.
