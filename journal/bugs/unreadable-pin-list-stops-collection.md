# An unreadable `pinned-checkpoints` stopped garbage collection

- **Found by** the author of [the fix for damaged checkpoints](damaged-savepoint-stops-collection.md) (a model), and confirmed on a cluster.
- **Symptom.** After that object of a pinned savepoint was overwritten, the job's objects grew by 100 every 10 s.
- **Cause.** Only that object named the pinned checkpoint, so the collector spared everything.
- **Fix.** The name of the savepoint's reference ends in the checkpoint id. The collector spares everything up to it, collects the rest, and logs the damage.
  A reference of 0.2.0 has no id. When its list is unreadable, the collector stores a copy with the highest id among the job's objects, which no pinned object exceeds.
- **Test.** `CheckpointPinTest.collectsWhatIsNewerThanASavepointWithAnUnreadableList` and `PartialStoreFaultTest.collectsWhatIsNewerThanAnEarlierReleasesUnreadableSavepoint`.
- **Cost.** New references have a longer name. With a reference of 0.2.0, all objects from the time of the damage remain until the list is restored or the savepoint is deleted.
