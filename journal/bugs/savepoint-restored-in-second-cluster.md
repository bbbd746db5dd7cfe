# A second cluster restored a savepoint again, and output repeated

- **Found by** an independent test of operations (a model), after the manual had stated it as a limit.
- **Symptom.** A savepoint was restored to a new directory. After `.progress` was deleted there, another cluster restored it to the same directory, and published the same rows.
- **Cause.** The only records of the first restore were the destination's progress and the first cluster's store.
- **Fix.** The leader also records each restore, with its destinations, under `restores/` in the savepoint. A submission in another cluster to one of those destinations is refused without `--allow-repeated-output`.
- **What no fix can cover.** If the progress is deleted and the second cluster reads an earlier copy of the savepoint, or the first could not write to it, then no object that the second can read differs from those of a first restore. Existing output proves nothing, since a new destination may hold other jobs' rows, and consumers may have removed the first restore's. So any rule that refuses this restore also refuses every first restore to a new destination, which the manual promises; an option that both need would not tell them apart either. `SavepointSafetyTest.refusesASecondRestoreFromAnEarlierCopyOfTheSavepoint` is an expected failure.
- **Test.** `SavepointSafetyTest.refusesARestoreThatAnotherClusterHasMadeToTheSameDestination`.
- **Cost.** A restore writes one small object to its savepoint. The refusal also applies if the first job published nothing, or if two Kafka clusters have topics of one name; the message names the object to delete.

**Closed** by [log matching](../sink-log-matching.md): absent progress is always refused, so a new destination needs `--reset-sink`. The proof above assumed that it must not.
