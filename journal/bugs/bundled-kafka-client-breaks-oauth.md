# A job's own Kafka client disabled OAUTHBEARER on its workers

- **Found by** an independent test of the connectors (a model). It was a regression of the precedence of a job's libraries.
- **Symptom.** A job bundled `kafka-clients` and used it with OAUTHBEARER. Weir's connectors on that worker then reached no broker with that mechanism, also for other jobs. In the other order, the job's client failed.
- **Cause.** The library registers its SASL provider for the whole JVM, where the first of a name stays. Its factory throws for another copy's callback handler. SCRAM's extensions use classes of one copy too.
- **Fix.** `SaslClientProvider` precedes those providers, and takes the factory from the copy that the handler belongs to.
- **Rejected.** Sharing `org.apache.kafka` with the job would give it Weir's version again.
- **Test.** `JobClassLoaderTest.givesEachCopyOfTheLibraryItsOwnSaslClient`.
- **Cost.** Two class look-ups for each authenticated connection; not measured.
