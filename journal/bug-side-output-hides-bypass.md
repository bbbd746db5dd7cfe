# A side output hid the move of a consumer across a join

- **Found by** an independent review of [an earlier fix](bug-consumer-moves-across-join.md) (a model).
- **Symptom.** An update replaced a join's results with its source in a union with its side output. The sink received 179 of 200 rows.
- **Cause.** `JoinPathRules` compared only whether any path leads from the join to the consumer.
- **Open.** No fix was attempted.
- **Test.** `JoinBypassTest.refusesToMoveASinkThatKeepsASideOutput` and `refusesToMoveAKeyedOperatorThatKeepsASideOutput`.
