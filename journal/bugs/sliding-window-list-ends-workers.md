# A sliding window's list ends workers

- **Found by** independent testing of c5f77139.
- **Symptom.** One key with 480 MB in 16 panes ended both default workers, instead of failing its job. Many lists below the limit, or many panes of large accumulators, ended a worker too.
- **Cause.** The limit of a list was checked for each pane. `PaneScan` held the next entry of every pane whole, and a task kept its last key's records after the call.
- **Fix.** The scan takes lists in parts. `RecordPanes` limits their sum to a quarter of the heap, names the key and the window beyond it, and reserves the bytes in `LargeValueBudget` as they grow. Only [one action at a time](large-list-serializes-list-reads.md) may wait for a further part, since actions that waited for each part could all hold most of a list. Beyond the task's budget, a pane with a large entry keeps only its key. An interval join reads its two panes one after the other.
- **Test.** `HeapLimitTest`, `PaneScanTest` and `LargeValueBudgetTest`.
- **Cost.** Entries beyond the scan's budget are read up to three times. Calls whose lists together exceed an eighth of the heap take turns. Lists of 3 million small records with 50,000 keys took 11.2 and 10.0 s in the test driver, against 12.8 and 11.6 s before and 9.7 and 9.5 s in c5f77139, on a shared machine.
- **What remains.** A window `join` keeps one key's lists, other than its segments, while it emits their pairs. No reservation covers that time.
