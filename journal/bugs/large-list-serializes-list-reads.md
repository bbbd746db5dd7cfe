# One large list makes all list reads take turns

- **Found by** independent testing of [the reservation for lists](sliding-window-list-ends-workers.md).
- **Symptom.** 16 tasks read lists of 400 kB in calls that block for 100 ms. After one read of 8 MB on a `256m` worker, 601 reads waited for 71 s in all, against 0.6 s in c5f77139.
- **Cause.** An action that found another one waiting asked for the whole budget. It thus ran alone, and made the next one wait.
- **Fix.** One action at a time may wait while its list grows, and only for that list's bytes. The next one follows when the list has been read, not when the action ends.
- **Test.** `LargeValueBudgetTest`.
- **Cost.** The same reads wait for 1.1 to 1.4 s, on a shared machine.
- **What remains.** Calls whose lists together exceed the budget still take turns, also while they block.
