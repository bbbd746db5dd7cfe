# One JAR's static initializer kept all jobs from recovering

- **Found by** an independent test of the coordinator (a model).
- **Symptom.** A job whose class waited in its static initializer was submitted. After the loss of a worker, another job never committed again.
- **Cause.** `JarJobLoader` held one lock for all JARs while it downloaded a JAR and initialized its class.
- **Fix.** Each JAR has its own lock.
- **Test.** `JarJobLoaderTest`.
- **Cost.** The blocked threads stay until their worker restarts.
