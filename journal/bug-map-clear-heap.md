# Clearing a large map ended the worker

- **Found by** an independent test of large state (a model).
- **How it showed.** `clear()` of 2.5 million entries took a `256m` worker beyond 419 MiB, and exhausted its heap.
- **Cause.** A task can pause and flush only between calls, so all writes of one call stayed in memory.
- **Fix.** A store that keeps growing while the worker is over its budget logs its changes, and moves the changed tables to the local runs that a restore uses. That bounds any call; a generation number in the map would have covered only `clear()`, and left its entries in the state.
- **Test.** `StateHeapTest.spillsTheChangesOfAWriterThatCannotPause`, `LargeWriteModelTest`.
- **Cost.** Two comparisons for each write, and a check of the budget for each new entry. After a spill, the task loads its state in a recovery instead of rolling back, and a full disk fails the attempt. `clear()` still reads each entry, and no checkpoint completes meanwhile.
