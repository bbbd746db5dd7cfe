# A side output hid the move of a consumer across a join

- **Found by** an independent review of [an earlier fix](consumer-moves-across-join.md) (a model).
- **Symptom.** An update replaced a join's results with its source in a union with its side output. The sink received 179 of 200 rows.
- **Cause.** `JoinPathRules` compared only whether any path leads from the join to the consumer.
- **Fix.** A plan stores the producer, the output and the stateless operators of each input. The rule counts the paths from each output of the join. It refuses a consumer that exchanges one for a path that branches off before the join, or the reverse. It also refuses one that loses its last path from the join and keeps such a branch, whose filter may have changed.
- **Test.** `JoinBypassTest.refusesToMoveASinkThatKeepsASideOutput` and `refusesToMoveAKeyedOperatorThatKeepsASideOutput`.
- **Cost.** The entries `inputs:ID` and `waiting-records:ID` replace `path-counts`. A branch with other stateless operators counts as another branch, so an update that also adds or removes a path from the join needs `--allow-dropped-state`.
