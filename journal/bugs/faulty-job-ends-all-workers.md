# A faulty job ended one worker after another

- **Found by** an independent test with other jobs than the grid job (a model).
- **Symptom.** A function called `System.exit` at one record. Its task moved to each worker in turn, until none was left for any job. An exhausted heap, a native crash, an uncaught exception in a job's thread and an `Error` in a sink did the same.
- **Cause.** The leader took every ended process for a fault of the cluster, and moved the tasks at once. The worker's uncaught exception handler ended the process for any thread.
- **Fix.**
  - `OpenJarClassLoader` replaces exit calls by calls that throw an error. `JobScope` marks the threads of an attempt and those that they start, whose exceptions then fail that attempt. Errors of sinks and of `close` are caught like exceptions.
  - For the other causes, the worker sends a `CrashReport` with the attempt of the failed thread. After a crash or an exhausted heap it can run no Java code, so the JVM's `OnError` command suspends it and starts `CrashReporter`, which reads the thread's name from the error file.
  - `CrashPolicy` stops the job after crashes of two attempts on two workers. Every replica keeps the reports, and the stop is in the job's record.
- **Failed attempts.** An independent review of the first fix (a model) found three more cases.
  - A crash in a job's own thread counted for the newest job, and so stopped healthy jobs. `JobRegistry` now attributes it by the stack trace, and the leader makes no choice without evidence.
  - A thread that inherited no mark, as from the common pool, counted as the worker's own and ended it. The outermost frame of its exception now decides.
  - An update's warm-up ran the new JAR on all workers at once. One worker now tries it first, so a warm-up takes twice as long.
- **Rejected designs.**
  - Counting the attempts that lose a process. Three quick kills and three crashes give the leader the same heartbeats and refused connections, so it would stop a healthy job in a rolling restart. All jobs lose the same workers, so it would not identify the job either.
  - Placing the suspects on separate workers. Each round costs a worker, and a large job on half of the workers can exhaust their heap itself.
  - Catching `OutOfMemoryError`. It can strike any thread within shared state, and futures and libraries swallow it.
- **What remains.** A job whose tasks crash all workers in one attempt leaves none: with a leak in a static field, five workers ended within 1.6 s. It is stopped only if it repeats that after their restart. A call that has begun cannot be ended, so an attempt that started before a late report can end a third worker. A `SIGKILL` of the kernel's OOM killer, or `_exit` in native code, leaves no report, and looks like an operator's kill. `FaultyJobTest` has an expected failure for the first and the last. Only a process for each job would cover them. The thread that finds the heap full can be another job's: that job is then stopped until the next crash shows the mistake.
- **Test.** `FaultyJobTest`, `CrashPolicyTest` and `OpenJarClassLoaderTest.replacesAnExitByAnError`.
- **Cost.** After a crash, tasks move only at the report or the verdict on a silent worker, and the process ends by `SIGKILL` without a core dump. Each action of a task sets a thread-local value, and a thread that changes between jobs is renamed. A job that exhausts the heap of two workers in 10 minutes needs `job resume`, even if it made progress.
