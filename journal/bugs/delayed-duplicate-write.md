# A delayed duplicate of a write overwrites a newer value

- **Found by** a review of the S3 store (a model), and reproduced with a store in memory.
- **Symptom.** An adoption succeeded while a coordinator ran, since a duplicate of its challenge overwrote the answer.
- **Cause.** The S3 store hedges and retries a write, and returns at the first success. Another request can take effect later, which harms an object whose content changes.
- **Fix.** A coordinator also answers under a unique name, and the challenger looks for a new name. The former value is still written and read, for release 0.2.0.
- **Open.** A coordinator's registration and the store's identity also change. Their duplicate must outlast the process that sent it, and a restart at another address or a second adoption.
  The moved coordinator then ends and needs a restart, or the nodes refuse the store until it is adopted again. `DelayedWriteTest` has an expected failure for each.
  No fix was attempted. Unique names would hide these objects from earlier releases, which they must exclude, and `ObjectStore` has no conditional replacement.
  By the code, a duplicate can also recreate a deleted marker of a refused savepoint or restore, whose repetition is then refused until the marker is deleted.
- **Test.** `MembershipTest.detectsRunningReplicaWhoseAnswerADuplicateChallengeOverwrites`.
- **Cost.** Two listings for each challenge, and an empty object that remains for each answer.
