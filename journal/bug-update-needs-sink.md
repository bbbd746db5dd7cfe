# A rescaling was refused while a sink was down

- **Found by** an independent review of the manual (a model).
- **Symptom.** The changelog said that an update does not need a sink that is down, and the manual that its planning does.
- **Cause.** The planner asked each sink for its partition count and routing.
- **Fix.** If the JAR and the parameters stay, a sink that does not answer keeps both. Changed code must still be checked against the destination, which decides whether its keys keep their order.
- **Test.** `UpdatePlanningTest.rescalesWithoutAnAnswerOfAnUnchangedSink`
- **Cost.** The update first waits for the sink's timeout.
