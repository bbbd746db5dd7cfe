# A coordinator never catches up from a large snapshot, or over a slow link

- **Found by** independent testing of c5f77139, and a review of `PeerCalls`.
- **Symptom.** With more than 16 MiB of job records, a coordinator with an empty disk never became ready. Nor did a follower whose link needed more than 1 s for one batch of entries.
- **Cause.** Ratis's snapshot chunk of 16 MiB exceeded the largest message with its envelope. Every call had a timeout of 1 s, although a batch has up to 13 MiB, and Ratis repeats the same batch.
- **Fix.** Chunks have 1 MiB, and a call gets a further second for each MiB.
- **Test.** `RatisLogTest.restoresEmptyFollowerFromSnapshotAboveTheMessageLimit` and `catchesUpOverALinkThatNeedsMoreThanASecondForOneRequest`.
- **Cost.** A large batch that a dying follower loses is repeated after up to 14 s.
