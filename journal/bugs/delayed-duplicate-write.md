# A delayed duplicate of a write overwrites a newer value

- **Found by** a review of the S3 store (a model), and reproduced with a store in memory.
- **Symptom.** An adoption succeeded while a coordinator ran, since a duplicate of its challenge overwrote the answer.
- **Cause.** The S3 store hedges and retries a write, and returns at the first success. Another request can take effect later, which harms an object whose content changes.
- **Fix.** A coordinator also answers under a unique name, and the challenger looks for a new name. The former value is still written and read, for release 0.2.0.
  A registration can be overwritten likewise, which ended a coordinator that had moved. Each start now writes an object with a rising generation first. A coordinator that finds another registration writes its own again if the last start is its own.
  That holds from `cluster finalize` on, since earlier releases record no start.
- **Open.** The duplicate of an adoption's identity can outlast its command and a second adoption. The nodes then refuse the store until it is adopted again. Two designs were rejected, without being built:
  - Generations, as above. Every node compares the one object, so some node would have to write it again. A paused node of the former cluster could then undo a real adoption, which is worse.
  - A deletion and a conditional write. The duplicate of the deletion then removes the identity.

  A conditional replacement would fix it, and `ObjectStore` has none.
  By the code, a duplicate can also recreate a deleted marker of a refused savepoint or restore, whose repetition is then refused until the marker is deleted.
- **Test.** `MembershipTest.detectsRunningReplicaWhoseAnswerADuplicateChallengeOverwrites`, and `DelayedWriteTest`, with an expected failure for the identity.
- **Cost.** Two listings for each challenge and one for each start, and an empty object that remains for each answer and start.
