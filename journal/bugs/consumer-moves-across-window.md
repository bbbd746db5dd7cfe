# A consumer that moved across a window or a timer missed its records

- **Found by** a search for the mistake of [the rule for joins](consumer-moves-across-join.md) in other operators (a model).
- **Symptom.** On 0.2.0, a sink moved from a window that emits its records to that window's source, and received 130 of 200 rows. Across a function that delays records with timers, it received 138.
- **Cause.** `JoinPathRules` checked only temporal joins.
- **Fix.** It checks each operator in which records can wait (`InputCatalog`): also windows, interval joins, functions with timers, functions that sort by log time, and those with a reorder buffer behind a temporal join or a sorting function. A function without timers can keep records in its own state too, but Weir cannot tell those from an aggregate.
- **Test.** `OperatorBypassTest`, on the plans of this release, 0.2.0 and 0.1.0.
- **Cost.** Such an update needs `--allow-dropped-state`, even if no record waits or the timers only delete state.
