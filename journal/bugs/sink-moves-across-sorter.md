# A sink that moved across a version function lost or repeated records

- **Found by** an independent test of the core (a model).
- **Symptom.** An update changed a sink's input from a version function's results to its input, or back, while one partition was ahead. Of 600 records, 102 were missing or appeared twice.
- **Cause.** The records that waited in the function's `LogTimeSorter` followed the new edges. `JoinPathRules` checked only temporal joins.
- **Fix.** That of [a move across a window](consumer-moves-across-window.md): the rule covers each operator that retains records, and refuses the update.
- **Test.** The cases `sorter` and `reorder` of `OperatorBypassTest.refusesAMoveInPlansOfAllReleases`.
- **Cost.** Such updates are refused.
