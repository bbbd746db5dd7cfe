# Updates of a parameter exhausted a worker's heap

- **Found by** independent testing of c5f77139, with new JARs, and of a780a002, in which a parameter's update [loads the classes again](jobs-share-static-fields.md) too.
- **Symptom.** A job with a static table of 20 MB ended a worker of `512m` at its seventh update.
- **Cause.** Scheduled actions keep a stopped attempt reachable for 30 s. It referred to its classes through `JobScope` and the sink's shutdown handler. A JDBC driver that the job loaded with `Class.forName`, from a JAR without a service file, stayed registered.
- **Fix.** The scope's reference is weak, a task's termination removes the handler, and drivers are deregistered for each JAR that has used `DriverManager`.
- **Limit.** A thread that a static initializer has started retains its classes, and the JVM loads a native library for only one class loader. The changelog has the upgrade step.
- **Test.** `JobClassesTest` covers the scope and the driver. The handler was checked in a heap dump.
- **Cost.** One weak reference is read in each action. Not timed.
