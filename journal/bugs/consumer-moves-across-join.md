# A consumer that moved across a temporal join missed or repeated its waiting records

- **Found by** an independent test of the core (a model).
- **Symptom.** An update connected a join's second consumer to the join's source. It received 179 of 200 records, and 221 after the reverse change.
- **Cause.** The join's waiting records follow the edges of the new graph, and no rule compared a consumer's paths.
- **Fix.** Such an update needs `--allow-dropped-state`. A sink's edges start at the same vertex on both sides of a broadcast join, so plans [store each operator's inputs](side-output-hides-bypass.md). For a job of an earlier release, an update or a restore derives them from its stored JAR, now also for a savepoint with several regions. Without that JAR, `StoredInputs` infers them from the plan's edges.
- **Open.** If the cluster no longer has the job's JAR and plan, a sink can still move across a broadcast join at the restore of a savepoint of 0.1.0 or 0.2.0. Such plans also lack which output an edge takes. The inference cannot recover either: both graphs have equal plans (`OperatorBypassTest.findsEqualEarlierPlansOnBothSidesOfABroadcastJoin`), and a savepoint has no code. A refusal would thus also cover unchanged jobs. Restoring the unchanged graph and then updating it is checked.
- **Test.** `JoinPathUpdateTest`, and `RetainedRecordsUpdateTest.refusesToMoveASinkAcrossABroadcastJoinInASavepointOfAKnownJob`.
- **Cost.** The option is needed even if no record waits.
- **Closed** by [the rule for missing evidence](../update-evidence.md): such a savepoint needs the code that wrote it.
