# An ended job hid the job that crashed workers

- **Found by** an independent review of [an earlier fix](library-thread-ends-all-workers.md) (a model).
- **Symptom.** A job started threads and was cancelled. The next job exhausted the heap in a library on the common pool, and ended all 4 workers.
- **Cause.** The cancelled job remained the only suspect of a crash without a job's code.
- **Fix.** A report lists the jobs that have started threads separately, and the leader considers only those that the worker still ran.
- **Rejected.** Ignoring all ended suspects would blame a running job for a thread that an ended one has left.
- **Test.** `CrashPolicyTest.attributesALibraryThreadOnlyToOwnersThatStillRun`.
- **Cost.** One more field in a crash report.
