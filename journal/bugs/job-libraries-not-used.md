# A job's own libraries and service providers were not used

- **Found by** an independent test with other jobs than the grid job (a model).
- **Symptom.** A job with its own Jackson got Weir's version, and `ServiceLoader` found no provider of its JAR.
- **Cause.** The JAR's loader asked its parent first, and no thread had it as its context class loader.
- **Fix.** The loader prefers the JAR, except for the JDK, `io.weir`, JSpecify and SLF4J. It hides the worker's providers of a service that the JAR defines. `JobScope` sets it for planning, warm-up, tasks and blocking calls.
- **Consequences that needed their own change.** Kafka's client, the JDBC driver and the S3 client load classes through the context class loader, and would find a job's copy of themselves. The connectors set their own loader around those calls, and Weir's threads inherit none. `DriverManager` looks for drivers only once, so a JAR's drivers are registered when it is loaded.
- **Failed attempt.** The first fix ignored a manifest's `Class-Path`, as an independent review found (a model): `OpenJarClassLoaderTest.followsTheClassPathOfTheManifest`.
- **Test.** `OpenJarClassLoaderTest.prefersTheJarExceptForSharedPackages`, `FaultyJobTest`, whose job checks the loader in each kind of call, and `JobClassLoaderTest`.
- **Cost.** Each class of a JAR is read twice. A job that has only a part of a library that Weir has too, or that shares a library's types with a plug-in, must change its JAR.
