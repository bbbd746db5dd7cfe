# A delayed offset commit set the consumer group back

- **Found by** an independent test of the core (a model).
- **Symptom.** A proxy delivered an `OffsetCommit` request after its timeout, when the same task had committed again. The group's offset fell from 154 to 66 until the next commit. The output stayed exact.
- **Cause.** Only the members of earlier attempts were removed from the group. A task kept its member id after a request without a response, so Kafka accepted that request.
- **Fix.** After a commit without a response, `OffsetCommitter` removes its own member, and joins under a new id before it commits again.
- **Test.** `GroupOffsetsTest.keepsTheOffsetsAfterADelayedCommitOfTheSameAttempt`
- **Cost.** Two further requests after each commit without a response. Not measured.
