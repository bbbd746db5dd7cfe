# A consumer that moved across a temporal join missed or repeated its waiting records

- **Found by** an independent test of the core (a model).
- **Symptom.** An update connected a join's second consumer to the join's source. It received 179 of 200 records, and 221 after the reverse change.
- **Cause.** The join's waiting records follow the edges of the new graph, and no rule compared a consumer's paths.
- **Fix.** Such an update needs `--allow-dropped-state`. A sink's edges start at the same vertex on both sides of a broadcast join, so plans [store each operator's inputs](bug-side-output-hides-bypass.md). For a job of an earlier release, an update derives them from its JAR.
- **Open.** A savepoint of 0.1.0 or 0.2.0 lacks them, so a sink can move across a broadcast join at its restore. A refusal without them would also cover unchanged jobs.
- **Test.** `JoinPathUpdateTest`.
- **Cost.** The option is needed even if no record waits. Plans have one more entry for each sink.
