# A trial restore blocks the real one

- **Found by** an independent review of the savepoint fixes (a model).
- **Symptom.** A savepoint was restored to a staging database with the same table name. The first restore to the production database was then refused as a repetition, also after the trial was cancelled. Release 0.2.0 accepts it.
- **Cause.** The records of restores name a destination only as `table=NAME` or `topic=NAME`.
- **Open.** A fix needs an identity that the server reports, such as Kafka's topic id or PostgreSQL's system identifier and database, in each of the three records. It has not been tried.
- **Rejected on paper.** The URL is no identity: a pooler or a second address would admit a real repetition. Intact progress of the savepoint's job is no proof, since a restore with `--allow-repeated-output` publishes under its own name.
  Undoing the records would bring back repeated output, which is worse than a refusal.
- **Way on.** Use another table or topic name for a trial, or pass `--allow-repeated-output` to the real restore.
- **Test.** The expected failure `SinkProgressSimulationTest.restoresASavepointAfterATrialOnAnotherServer`.
