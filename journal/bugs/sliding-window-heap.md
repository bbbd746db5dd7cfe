# A sliding window with its panes in files exhausted the heap

- **Found by** an independent test of large state (a model).
- **How it showed.** A `256m` worker ended at the close of a window of 288 panes.
- **Cause.** The scan held a 256 KiB segment of every run of every pane. So did a scan of the many runs that a task inherits in a scale-in.
- **Fix.** The cursors of a scan divide their store's share of `HeapBudget`. One whose part is smaller than a segment reads the local copy in blocks of 2 KiB.
- **Test.** `StateHeapTest.scansManyNamespacesSideBySide`.
- **Cost.** Such a scan makes a system call for each block, and still holds one block of each run.
