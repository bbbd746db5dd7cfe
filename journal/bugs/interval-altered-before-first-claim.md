# A column became an interval before the sink's first claim

- **Found by** the author of [the fix for altered types](postgres-altered-type-unchecked.md) (a model), and confirmed on a cluster.
- **Symptom.** A `bigint` column became an `interval` between the submission and the first claim. The value 1500 was stored as 25 minutes.
- **Cause.** A writer accepted intervals without a unit if the shard had no progress, or that of another job from 0.2.0.
- **Fix.** Only the job's own progress permits them.
- **Test.** `StoredValueTest.refusesAColumnThatLostItsUnitBeforeTheJobsFirstClaim`.
- **Cost.** A job of 0.2.0 that writes seconds stops if its progress is absent or taken over, and so does a restore of its unpublished rows. Both continue once the type is `interval second`.
- **Open.** If the column of a job from 0.2.0 is altered before this release's first claim, table and progress equal those of a job that was written for seconds. Refusing both would stop correct jobs at the upgrade.
  `StoredValueTest.refusesAColumnThatLostItsUnitDuringTheReleaseUpgrade` is expected to fail.
- **Closed** by [the rule for missing evidence](../update-evidence.md): a number for an `interval` without a unit is always refused, and writer ids no longer count such columns.
