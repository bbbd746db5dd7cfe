# A sliding window's list ends workers

- **Found by** independent testing of c5f77139.
- **Symptom.** One key with 480 MB in 16 panes ended both default workers, instead of failing its job.
- **Cause.** The limit of a list is checked for each pane, and `PaneScan` loads all panes of a key.
- **Open.** No fix has been tried.
- **Test.** `HeapLimitTest`, an expected failure.
