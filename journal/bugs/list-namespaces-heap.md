# Appends to lists in many namespaces exhausted the heap

- **Found by** an independent test of large state (a model).
- **How it showed.** A `512m` worker ended after 7 s of appends to 2,000 namespaces.
- **Cause.** Each namespace buffered up to 128 KiB of appends, which no budget counted. Its before-images were exempt from their limit up to 64 KiB.
- **Fix.** The buffers of a store share its part of `HeapBudget`, and go to the delta log beyond it. Small undo logs are dropped once the worker's exceed their limit by a quarter.
- **Failed attempt.** With only the buffers bounded, the before-images paused the job, which took 227 s instead of 57 s.
- **Test.** `StateHeapTest.boundsTheBufferedAppendsOfAllNamespaces`.
- **Cost.** One comparison for each append.
