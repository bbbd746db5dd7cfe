# New results overtook those that a sink's sorter held

- **Found by** an independent review of [the sorter's bypass](sorter-reorders-interval-join.md) (a model). 0.2.0 has no such bypass.
- **Symptom.** After an update removed a `reduce` between a window and a sorted sink, the windows 40 and 41 arrived before 30 and 31.
- **Cause.** New window results bypassed the sort, while the restored results of the function kept their log time keys.
- **Fix.** Only a sink behind an interval join has the bypass.
- **Still open.** Such a sink has the bug. Without the bypass it reorders pairs in plain use, which is worse. Left to try: give a bypassing record the highest sort key of the restored ones, and keep it across restores and time resets.
- **Test.** `SortedSinkTest`.
- **Cost.** In a sorted sink, window results wait for the log time of the other inputs. The delay was not measured.
- **Closed** by [a refusal](../order-refusals.md) of such a sink. No update can produce that graph.
