# A JAR below the size limit exhausts a worker's heap

- **Found by** an independent test of the command line and the HTTP API (a model).
- **Symptom.** A JAR of 110 MiB ended the `512m` worker that planned it, and each retry ended the next.
- **Cause.** `JarJobLoader` read the object into one array.
- **Fix.** It streams the object to the file in ranges of 4 MiB.
- **Test.** `JobJarTest` loads 48 MiB on a worker with a heap of 42 MiB.
- **Cost.** One listing, and one request for each 4 MiB, when a worker loads a JAR.
