# A sink that also changed its region moved across a join

- **Found by** an independent review of [an earlier fix](consumer-moves-across-join.md) (a model).
- **Symptom.** One update connected a sink to the source of its temporal join, and gave it a region. It received 179 of 200 rows.
- **Cause.** `JoinPathRules` checked only the joins in the plan of the sink's new region.
- **Fix.** The rule compares the connections of all regions (`InputGraph`).
- **Test.** `JoinBypassTest.refusesToMoveASinkToARegionWithoutTheJoin`.
- **Cost.** The option is needed even if no record waits.
