# A worker with 1,000 keyed tasks exceeded its memory

- **Found by** an independent test of large state (a model).
- **How it showed.** A `1g` worker grew to 1,661 MiB.
- **Cause.** A store below a 256th of the budget neither flushed nor paused, however many there were.
- **Fix.** The threshold falls with the number of stores, so that those below it hold at most half of the budget. The same run peaks at 777 MiB.
- **Test.** `StateHeapTest.flushesManySmallStoresWithinTheBudget`.
- **Cost.** Such a worker writes smaller files. Since each flush holds a segment on the heap, a worker runs one for each 96 MiB of state memory at a time, and at least 4.
