# A parameter update leaks static threads and fails a native library

- **Found by** independent testing of a780a002. Release 0.4.0 does not have it.
- **Symptom.** A job with a static executor and a table of 20 MB ended a worker of `512m` at its seventh update. With `System.loadLibrary`, the first update failed.
- **Cause.** Each parameter value [has its own classes](jobs-share-static-fields.md). A live thread keeps them loaded, and the JVM binds a library's file to one class loader.
- **Fix.** `ResourceCalls` rewrites the JAR's calls that create a thread, a timer or an executor, so that their class loader knows them. Before a worker loads a further copy for the same job or JAR, it discards the unused ones and stops those threads. It also removes the loader as any thread's context, which frees an `HttpClient`.
  Each loader after the first loads a temporary copy of a native library.
- **Rejected.** Reusing the classes of an earlier parameter value: a field that is set at its first use would give wrong results. Finding the threads by their context class loader alone: the worker's own pools inherit it, and an executor's thread ignores interrupts.
- **Limits.** A thread that ignores its interrupt, a shutdown hook, and a thread that is created by reflection or by a method reference keep their classes. A static port is still bound twice.
- **Test.** `StaticResourcesTest`.
- **Cost.** A stack walk for each thread that the job creates. Classes that another job of the same JAR has displaced are loaded again.
