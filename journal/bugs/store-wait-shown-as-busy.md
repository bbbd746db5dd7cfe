# A task that waits for the store is shown as busy

- **Found by:** [a run of 400 workers with 2 TB](../next-limits.md#faults-at-the-full-size), in which one server of the store answered with errors.
- **Symptom:** for 30 s of each attempt, the status said that the job was stalled and that one task was busy 100% of the time. Only the attempt's error then named the object and the store's answer.
- **Cause:** a read of state that misses the caches blocks the task's thread, which counts as busy time.
- **Open.** No fix was tried, and no test shows it.
