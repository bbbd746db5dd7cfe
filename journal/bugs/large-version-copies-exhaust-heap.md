# Copies of very large versions exhaust the heap

- **Found by** an independent test of the core (a model), and reproduced on a real cluster.
- **Symptom.** Twenty versions of 10 MB end a `512m` worker, whose heap is 160 MiB, as in release 0.2.0. Versions of 4 MB pass, and so do joined records of 10 MB.
- **Cause.** Two heap dumps each had about 13 versions' worth of copies, outside any budget. The frame, the segment, the list element, the append log, the delta log and a flush's cursors and writers each hold one.
  Each task also keeps the decoded value of its largest history outside its cache's budget.
- **Failed attempt.** `RunFileWriter` and `MergingCursor` replaced their buffers after a large entry, so that they did not double. The worker still ended, with 2 tasks and with 8.
- **Open.** A fix must pass a value from the frame to the file without these copies, or reserve heap for them across the worker's tasks and flushes.
- **Test.** `LargeVersionHeapTest`
- **Closed** by [storing a large version in parts](../large-versions.md), and a limit with a clear error.
