# A trial restore blocked the real one

- **Found by** an independent review of the savepoint fixes (a model).
- **Symptom.** A savepoint was restored to a staging database with the same table name. The first restore to the production database was then refused as a repetition, also after the trial was cancelled. Release 0.2.0 accepts it.
- **Cause.** The three records of restores (a shard's, a savepoint's and the leader's) named a destination only as `table=NAME` or `topic=NAME`.
- **Fix.** They also compare `Sink.fetchDestinationIdentity`: Kafka's cluster id, or PostgreSQL's system identifier, database and schema. An unknown id, as in an earlier record, matches every server.
  `pg_dump` and `pg_upgrade` give the same rows another id, so a restore also counts wherever the table has the progress of its job.
- **Rejected.** The URL: a pooler or a second address would admit a repetition. The topic id: consumers may have read the output before the topic was recreated. An id in the progress table: it is deleted with the progress, and a dump copies it.
- **What remains.** A physical copy of a server has its id, like a promoted standby. A directory has no id that outlasts `.progress` and is equal on all mounts, and a custom sink may have neither an id nor a name.
  After a trial there, production reads exactly as if it had received the trial and then lost that job's progress, so accepting it would admit a repetition.
  Use another name for such a trial, or pass `--allow-repeated-output` to the real restore. With an unnamed destination, cancelling the trial is enough.
- **Tests.** `SinkProgressSimulationTest.restoresASavepointOnceAfterATrialOnAServerWithAnotherId`, `SavepointSafetyTest.comparesTheServerWithThatOf*` and `DatabaseIdentityTest`.
  `SinkProgressSimulationTest.restoresASavepointAfterATrialOnAnotherServer`, whose servers have no ids, is an expected failure.
- **Cost.** In a restore, one more connection per sink at planning, and per shard at each check and claim. A Kafka topic that is mirrored to another cluster is protected only by the progress that was mirrored with it.

**Closed** by [log matching](../sink-log-matching.md): only the destination's own progress counts, and no restore is recorded elsewhere.
