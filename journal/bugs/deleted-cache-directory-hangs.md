# A job stopped for good when a worker's state directory was deleted

- **Found by** an independent test of the state and the stores (a model).
- **How it showed.** The job read nothing for 110 s, without an error or a cause.
- **Cause.** Only the worker's start created the directory, and the flush was repeated without a report.
- **Fix.** The cache creates the directory again before it adds a file. A flush that is being repeated is the task's stall cause.
- **Test.** `StateDamageTest.createsADeletedDirectoryAgain`.
- **Cost.** One `stat` for each new file and cached range.
