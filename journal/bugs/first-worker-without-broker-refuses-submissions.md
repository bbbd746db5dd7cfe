# Submissions and updates were refused if the first worker lacked a broker

- **Found by** an independent test of the Kafka connector (a model).
- **Symptom.** The first of two workers could not connect to Kafka. Three updates and a submission were refused.
- **Cause.** The first available worker planned each job, and its error was final.
- **Fix.** After an error, that worker runs `checkConnection` of the region's connectors and log transports. If that fails and succeeds on one of the last two workers, the request moves there. This covers the check of a restore too. Any other error stays a refusal: repeating every failed request elsewhere would accept a job whose directory one worker lacks.
- **Test.** `FaultDetectionTest.plansOnAnotherWorkerIfTheFirstLacksTheBroker`, and `SourceStallTest.failsTheConnectionCheckWhileOneBrokerIsUnreachable`.
- **Cost.** One more wire message. A refusal builds the graph up to three more times, and takes up to two more connection timeouts.
