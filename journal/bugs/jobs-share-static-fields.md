# Two jobs of one JAR share static fields

- **Found by** independent testing of c5f77139.
- **Symptom.** `buildGraph` kept a price parameter in a static field. After a second submission of the JAR, the first job published the second's price. A static initializer that had failed once also failed every later attempt and job.
- **Cause.** A worker kept one class loader for each JAR's hash.
- **Fix.** Classes belong to a `ClassScope`: a submission, a JAR and the values of its parameters, since planning an update would otherwise change the running attempt's field. Attempts, standbys and planning calls hold a lease. A failure that names a failed initializer discards the classes.
  More class loaders would have multiplied the leak through `DriverManager`, so a JAR's drivers are registered only while it has a lease.
- **Rejected.** New classes after every exception: a job that fails for hours would leak whatever its static fields have started, and compile its code again in each attempt.
- **Test.** `JobClassesTest`.
- **Cost.** Each job, and each update of a parameter, loads and compiles the JAR's classes anew. Rescales, `weir.` parameters and restarts keep them.
- **Caused** [a leak through static threads, and failures of native libraries](replaced-classes-keep-threads.md).
