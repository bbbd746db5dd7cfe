# A paused file sink repeats rows after it is displaced

- **Found by** independent testing of c5f77139. It was listed as an assumption.
- **Symptom.** A worker was paused between the check of its claim and its write. A job from the savepoint displaced it, and one row ended in the segments of both.
- **Cause.** The claim looked only for bytes beyond the stored progress, so it could not see a write that was about to happen. It also checked only the first chunk of an interrupted publication.
- **Fix.** The writer creates an empty file with the publication's last sequence, and then checks its claim. The claim fences the writer, and then reads those files. One of them sees the other, and a started publication counts as published: the restore is refused.
- **Rejected.** One `link` for each chunk is a conditional write too, but makes a file of each publication. A lock is held by a paused process for ever.
- **Test.** `SegmentRecoveryTest.submitsTheLastChunkOfAStartedPublicationToTheClaim`.
- **Cost.** One creation and one deletion for each publication, without a sync. Earlier releases ignore the files.
