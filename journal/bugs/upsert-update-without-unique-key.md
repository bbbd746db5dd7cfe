# An update from append to upsert needed no unique key

- **Found by** a review of the update rules (a model).
- **Symptom.** The update was accepted for a table without a unique index, on which no upsert can be published.
- **Cause.** An update ignores the failed check of an unchanged sink, so that it works during an outage. With the same fields and key columns, an upsert counted as unchanged.
- **Fix.** The plan stores `Sink.listConstraints`, and a sink with other constraints must pass its check.
- **Tests.** `UpdatePlanningTest.needsTheAnswerOfASinkWithAnotherConstraint` and `UpsertTest.declaresTheUniqueKeyThatOnlyAnUpsertNeeds`.
- **Cost.** One more entry in the plan of an upsert.
