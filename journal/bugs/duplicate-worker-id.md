# A second worker with the same id or data directory was accepted

- **Found by** an independent test of operations (a model); the shared directory was found by reading.
- **Symptom.** A second process with a running worker's `--id` got tasks. With another id and the same `--data-directory`, it deleted the first one's files.
- **Cause.** Nothing checked either. The later process also overwrote the announcement of its id, even a coordinator's.
- **Fix.** A worker locks its data directory, and refuses a coordinator's id. It stores its address, and first asks the process at the stored one. If that answers, the new process exits. A paused or unreachable one is replaced, as after the loss of a machine.
- **Test.** `ClusterCommandTest.refusesAWorkerWithTheIdOrTheDataDirectoryOfAnother`.
- **Cost.** One read and one write at a worker's start, and up to 2 s if its id moves from a silent address.
