# The CSV sink wrote an unpaired surrogate as a question mark

- **Found by** a test of the connectors (a model).
- **Symptom.** A string that was cut inside a surrogate pair was published with `?`, without an error. A key of `KafkaSink.ofStringKey` had the same conversion, so distinct keys could become equal.
- **Cause.** `String.getBytes` replaces what UTF-8 cannot encode.
- **Fix.** Both use `Utf8.encodeText`, which fails the job before the record is staged, as the PostgreSQL sink does. JSON escapes such a character and keeps it.
- **Tests.** `FileSinkTest.refusesAnUnpairedSurrogateInCsvBeforeItIsStaged`, `KafkaSinkTest.refusesAKeyWithAnUnpairedSurrogateBeforeItIsStaged`
- **Cost.** One more pass over string keys and over text that is not ASCII. A job that produces such strings needs an update.
