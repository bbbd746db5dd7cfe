# Results of two windows reached a version function in arrival order

- **Found by** a simulation of [ties between two operators](../order-refusals.md#ties-between-two-operators).
- **Symptom.** Two united windows, or two interval joins, emitted results with one log time. The version that a `reduce` made of them differed between seeds.
- **Cause.** Their union counts as one task's stream, so its results had no paths. With paths, both operators would have had the same root.
- **Fix.** Such a union before a sorted function has paths, and a root includes a hash of its operator's name.
- **Test.** `TiedResultsTest`.
- **Cost.** A path for each of those results; not timed.
- **Not covered.** United aggregations that are a join's versions without a function between them.
