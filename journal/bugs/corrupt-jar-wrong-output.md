# One flipped bit in the stored JAR commits wrong output

- **Found by** an independent test of the state store (a model).
- **Symptom.** After a worker's restart, 1,775 of 2,000 committed rows were wrong, with no error.
- **Cause.** `JarJobLoader` did not compare the bytes with the SHA-256 in the object's name, and class loaders check no CRC.
- **Fix.** The digest is computed during the download. A mismatch fails the attempt with the object's name, and `job update --jar` stores the JAR again.
- **Test.** `JobJarTest`.
- **Cost.** One SHA-256 of the JAR for each worker that loads it.
