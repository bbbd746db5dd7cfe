# A damaged pinned savepoint stopped its job's garbage collection

- **Found by** a review of the state code (a model), and confirmed in a unit test.
- **Symptom.** With a corrupt, truncated or missing object in a pinned checkpoint, each collection failed, so the store kept all later checkpoints.
- **Cause.** The savepoint's files were unknown, so the collector deleted nothing.
- **Fix.** A checkpoint refers to no later object. The collector spares everything up to the newest damaged checkpoint, collects the rest, and then logs the damage. An unreadable `pinned-checkpoints` has [its own fix](unreadable-pin-list-stops-collection.md).
- **Test.** `CheckpointPinTest.collectsWhatIsNewerThanADamagedSavepoint`.
- **Cost.** None.
