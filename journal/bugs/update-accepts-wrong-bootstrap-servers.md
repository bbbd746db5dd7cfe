# An update to an unreachable broker was accepted

- **Found by** an independent test of the connectors (a model). It was a regression of [updates during an outage](update-needs-sink.md).
- **Symptom.** An update of `bootstrap-servers` to a closed port succeeded, and the job's Kafka sink then published nothing.
- **Cause.** That parameter did not count as a connection setting, so the sink looked unchanged and down.
- **Fix.** Each parameter that ends in a port counts.
- **Test.** `UpdatePlanningTest.needsTheAnswerOfAChangedSink`.
- **Cost.** A changed value such as `12:30` also needs the answers of the sinks.
