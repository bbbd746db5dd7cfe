# A test expected `job submit` to fail before the broker had answered

- **Found by** CI, in one run of `ReleaseUpgradeTest`.
- **Symptom.** A savepoint was restored on a copy of its input topic. The test expected exit code 1, and the command printed `RUNNING`. The job then stopped with the right error.
- **Cause.** The test was wrong. The command returns once all tasks run, so that a job can start while its broker is down. The source compares topic ids at the broker's first response, on another thread, and either can come first. A delay of 2 s in that comparison failed both of the test's cases with a copied topic.
- **Fix.** The test waits until the status lists two attempts that failed with the topic id, which is the condition of the command's error. It checks the command's output for either order.
- **Test.** `ReleaseUpgradeTest`, which passes with and without that delay.
- **Cost.** None.
