# A long list with a time-to-live hid live elements

- **Found by** an independent review of the state fixes (a model), and on real processes by an independent test of the state (a model). No release has it.
- **How it showed.** After a flush or a compaction, a lookup returned only the newer elements of a list without a maximum length. The list had several parts, and expiry times that were out of order.
- **Cause.** The writer recognized a part of a list by its size. Expiry shrank a part, so the older one followed in the same block, where a lookup did not search. Scans were correct, and the files were complete.
- **Fix.** The writer ends the segment whenever the next entry has the same key. A lookup also searches the rest of the block, so files with the former layout are read whole.
- **Test.** `ExpiringListModelTest`. Each of 8 seeds failed without the fix, and passed with the reader's change alone.
- **Cost.** One key comparison for each entry that a run receives.
