# Clearing a large map ended the worker

- **Found by** an independent test of large state (a model).
- **How it showed.** `clear()` of 2.5 million entries took a `256m` worker beyond 419 MiB, and exhausted its heap.
- **Cause.** A task can pause and flush only between calls, so all writes of one call stayed in memory.
- **Fix.** A store that keeps growing while the worker is over its budget logs its changes, and moves the changed tables to the local runs that a restore uses. That bounds any call.
- **Test.** `StateHeapTest.spillsTheChangesOfAWriterThatCannotPause`, `LargeWriteModelTest`.
- **Cost.** Two comparisons for each write, and a check of the budget for each new entry. After a spill, the task loads its state in a recovery instead of rolling back, and a full disk fails the attempt.
- **Measured.** A lookup and a write of a 56-byte value among 50,000 keys, with a snapshot after every 200,000, took 195, 192 and 244 ns of CPU time in 0.2.0, and 218, 175 and 290 ns with all memory fixes.
  The runs alternated on a busy machine, whose noise exceeds the difference. The grid job was not measured.
